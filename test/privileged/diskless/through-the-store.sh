#!/bin/bash
# Takes about 15 s.
# Diskless nodes in several racks have only 1.25 states free.
# Right: the job is told before its first call that it saves through the store. It does so, and resumes after a crash and after a lost node.
. "$(dirname "$0")/../../lib/lib.sh"
MIB=${MIB:-512}
. "$HERE/nodes.sh.inc"
FREE=125
nodes "a0 b0 c0"
start 0 a0:100 b0:60
within 120 noted "saves through the store: each save takes a whole drain" || wrong "the job is not told: $(op status)"
ask status "j['memory_note']"
for step in 1 2 3; do
  must call $step
  [[ $(steps durable) == *$step ]] || wrong "step $step was called saved before it was durable"
done
start 3 a0:100 b0:60
must bits 64; must pin 4; must call 5
lose a0; up 2
start 5 c0:100 b0:60
must call 6
none_killed
right "every call was saved"
