#!/bin/bash
# The job's newest checkpoint, step 30, is whole. The directory of an old pin cannot be listed, as when its metadata server is down.
# Here it is a link to itself, so that opening it gives an error other than "missing".
# Wrong: no allocation can start, and `kedge unpin` of that pin and `kedge recover` fail too.
# Right (promise 4): the job resumes from step 30, at the latest once the operator has unpinned the old one.
# With CONTROL=1 only its manifests are unreadable.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" p10 durable 20 durable 30 durable && op clean || no_setup "$(cat first)"
stop n0 n1
sick=("$S"/checkpoints/"$(saved_id first 10)"-*); ! control || sick=("${sick[0]}"/manifest-*)
for file in "${sick[@]}"; do rm -r "$file"; ln -s "$file" "$file"; done
op unpin "$(saved_id first 10)" >said 2>&1 || wrong "the unpin failed: $(cat said)"; cat said
agent n0 r0 two --nodes 2; agent n1 r1 two --nodes 2
launch second "n0 n1"
within 60 said second restored && right "$(head -n 1 second)"
wrong "the job has not resumed after 60 s, and unpin had said: $(cut -c1-150 said)"
