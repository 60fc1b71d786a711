#!/bin/bash
# A pin of step 10 is durable, and both nodes still have it. A file of it is deleted from the store, and the job saves twice more within half a minute.
# Wrong: the nodes drop their copies of the pin with no look at the store, so it is lost for good, although two good copies outlived the purge.
# Right (promises 2 and 11): the file is written again before the nodes give up their copies.
# With CONTROL=1 `kedge verify` runs before those saves.
. "$(dirname "$0")/../../lib/lib.sh" agents
agent n0 r0 one; agent n1 r1 one; up 2
launch out "n0 n1" p10 durable awaitgo 20 durable 30 durable 40 durable
await said out "durable step 10"
file=$(find "$S/checkpoints" -name '*.bundle' | head -n 1); rm "$file"
control && op verify
touch go; ended || no_setup "$(cat out)"
dropped() { [ -z "$(find n0 n1 -name "${file##*/}")" ]; }
within 10 dropped
op verify && right "the pin is whole"
wrong "the pin of step 10 is lost: $(op list | grep pinned | xargs)"
