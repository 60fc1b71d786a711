#!/bin/bash
# The job's newest checkpoint, step 30, is whole. One of the two copies of an old pin's manifest gives no answer, as on a Lustre target
# that is down, or a file that is being fetched from tape. Here it is a named pipe. The other copy, and every other file, is well.
# Wrong: each claim of an epoch waits for that file, fails and begins again, so no allocation starts. `kedge unpin` of that pin fails too.
# Right (promise 4): the job resumes from step 30, as it does if the file gives an error. With CONTROL=1 it gives one.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" p10 durable 20 durable 30 durable && op clean || no_setup "$(cat first)"
stop n0 n1
id=$(saved_id first 10); file=$(echo "$S/checkpoints/$id"-*/"manifest-$id")
rm "$file"; if control; then ln -s "$file" "$file"; else mkfifo "$file"; fi
agent n0 r0 two --nodes 2; agent n1 r1 two --nodes 2
launch second "n0 n1"
within 100 said second restored && right "$(head -n 1 second)"
stop n0 n1
op_limit=100; op unpin "$id" >said 2>&1; status=$?
wrong "the job has not resumed; the agents said: $(grep -h -m1 ERROR n0.log n1.log | tail -n 1 | cut -c1-220); the unpin gave $status: $(cat said)"
