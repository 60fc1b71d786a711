#!/bin/bash
# Takes about 10 s.
# Diskless nodes have 2.65 states free. The store goes down and loses the files of their newest checkpoint, and a node is lost.
# Wrong: the lost node's partner has two of those copies and no room to save, or the copies go and the checkpoint is lost.
# Right (promise 7): one of them moves to the spare, the job saves on, and the store is mended from them when it returns.
# With CONTROL=1 the store loses nothing.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 b0 c0" --keep-durable 8
start 0 a0:100 b0:97
must call 1; must durable 1
mv "$S" "$S.away"
control || rm "$S.away"/checkpoints/*/*/*.bundle
lose a0
start 1 c0:100 b0:97
sleep 5 # with a node away, a leader collects nothing in its first seconds
try call 2
for step in 3 4 5; do must call $step; done
stayed_within
mv "$S.away" "$S"
op verify
within 100 holds list "any(c['step'] == 1 and c['state'] == 'durable' for c in j)" || wrong "step 1 is lost: $(op list)"
op verify || wrong "the store was not mended"
right "the job saved on, and step 1 is whole"
