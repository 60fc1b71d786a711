#!/bin/bash
# Two diskless agents have ample memory. A pin is durable, and still on both nodes. One byte of its file in the store rots. The job saves on.
# Wrong: the nodes drop the pin's good copies with no read-back, although nothing lacks room. The pin is lost.
# Right (promise 2): "Before the nodes are told to drop their copies of a checkpoint that is kept, Kedge ... reads a pin back", and so mends it.
# With CONTROL=1 the agents have disks.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048
flags=(--diskless --memory 1GiB); ! control || flags=()
for n in 0 1; do agent n$n r$n A --nodes 2 "${flags[@]}"; done; up 2
launch first "n0 n1" p10 durable awaitgo 20 30 40 durable sleep3 50 durable
await said first "durable step 10"
id=$(saved_id first 10)
flip "$(ls "$S"/checkpoints/"$id"-*/00/*.bundle)" 1000000
touch go; ended || no_setup "$(cat first)"
op verify; op list
within 10 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "the pin of step 10 is lost: its good copies were dropped unread"
right "the pin is whole again"
