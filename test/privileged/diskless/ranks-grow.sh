#!/bin/bash
# Takes about 30 s.
# Diskless nodes have 2.65 states free, and hold a saved checkpoint and the one copy of a slow drain. The ranks then grow, until there is room for only the first.
# Wrong: the agents keep the drain's copy, and the kernel kills a rank.
# Right: they give it up, and the drain starts again with the saved checkpoint, which keeps its two domains.
. "$(dirname "$0")/../../lib/lib.sh"
MIB=256
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 b0" --drain-rate 100kB/s
start 0 a0:100 b0:100
for step in 1 2; do must call $step; done
within 120 unlisted_drain || no_setup "the drain has two copies"
must grow 170
within 120 holds status "[c for c in j['checkpoints'] if c['step'] == 2 and c['id'] == j['drain'].get('id')]" || wrong "step 2 is not drained: $(op status)"
two_copies || wrong "the saved checkpoint lost a copy: $(op list)"
right "no rank was killed"
