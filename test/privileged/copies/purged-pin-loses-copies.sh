#!/bin/bash
# A job has 300 durable pins, so that the leader's patrol takes long to come round. The newest pin's files are purged while two nodes
# hold it, and the job saves twice more.
# Wrong: the nodes drop their copies with no look at the store, and the pin is lost.
# Right (promises 2 and 8): its files are written again first.
# With CONTROL=1 nothing is purged.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4
agent n0 r0 A --nodes 2; agent n1 r1 A --nodes 2; up 2
play first n0 $(seq -f 'p%g durable' 300) || no_setup "$(tail -n 3 first)"
file=$(ls "$S"/checkpoints/"$(saved_id first 300)"-*/00/*.bundle) || no_setup "no file"
copies() { find n0 n1 -name "$(basename "$file" .bundle)*.bundle" | wc -l; }
[ "$(copies)" = 2 ] || no_setup "the nodes lack the pin"
control || rm "$file"
play second n0 301 durable 302 durable || no_setup "$(cat second)"
await eval '[ "$(copies)" = 0 ]'
op verify "$(saved_id first 300)" || wrong "the nodes have dropped the last copies of the pin"
right "the pin is whole"
