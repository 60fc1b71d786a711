#!/bin/bash
# Takes about 20 s.
# Diskless nodes have 2.65 states free, and the store is too slow to help. The state stops compressing, and then a node is lost.
# Right: the job is told, its calls are skipped with a reason, no rank is killed, and the last saved checkpoint is restored.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265
nodes "a0 b0 c0" --drain-rate 100kB/s
start 0 a0:100 b0:97
must call 1; must call 2
KEDGE_MAX_STALL=1 start 2 a0:100 b0:97
must bits 64
step=2
noise() { try hasty $((++step)); }
told() { noise; noted "saves through the store"; }
within 120 told || wrong "the job is not told: $(op status)"
refused() { ! noise && grep -q "^hasty $step .*\(room\|memory\)" "$T/answers"; }
within 120 refused || wrong "no call is skipped for room: $(tail "$T/answers")"
skipped_for_room $step
[ "$(steps saved)" = 2 ] && two_copies || wrong "step 2 has lost a copy: $(op list)"
lose a0; up 2
start 2 c0:100 b0:97
stayed_within
right "nothing that was saved is lost"
