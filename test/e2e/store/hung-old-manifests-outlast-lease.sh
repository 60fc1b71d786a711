#!/bin/bash
# Both copies of an old pin's manifest give no answer, for longer than a lease lasts. Here they are named pipes. Every other file is well.
# Wrong: each agent claims the epoch from the one that is waiting for them, so no allocation starts.
# Right (promise 4): the job resumes from step 30, and the pin is listed as lost. With CONTROL=1 the files give errors.
# Takes about 25 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
play first "n0 n1" p10 durable 20 durable 30 durable && op clean || no_setup "$(cat first)"
stop n0 n1
id=$(saved_id first 10)
for file in "$S/checkpoints/$id"-*/"manifest-$id"*; do
  rm "$file"; if control; then ln -s "$file" "$file"; else mkfifo "$file"; fi
done
agent n0 r0 two --nodes 2; agent n1 r1 two --nodes 2
launch second "n0 n1"
within 100 said second "restored step 30" || wrong "the job has not resumed: $(tail -n 1 n0.log)"
holds list "[c for c in j if c['id'] == $id and c['state'] == 'lost' and c['pinned']]" || wrong "the pin is not listed as lost: $(op list)"
right "$(head -n 1 second)"
