#!/bin/bash
# Takes about 10 s.
# Diskless nodes have 2.65 states free and a slow store. Three pins wait for it, so the next checkpoint stays in the ranks' buffers.
# The job is then rolled back to a checkpoint that only the store has. The control has a fast store, and waits for the pins.
# Wrong: the restore fails for lack of memory.
# Right: it succeeds, if need be once a pin has drained.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265 rate=128KiB/s # at which no pin drains within the limit of a script
[ -z "${CONTROL:-}" ] || rate=1GiB/s
nodes "a0 b0 c0"
start 0 a0:100 b0:5
must pin 1; must durable 1
first=$(id_of 1)
lose a0 b0 c0
for n in a0 b0 c0; do
  as=(sh -c 'echo $$ >"$0" && exec "$@"' "$groups/$n/agent/cgroup.procs")
  agent "$n" "${n:0:1}" B --diskless --keep 1 --nodes 3 --drain-rate $rate --restore-wait 3s
done
as=(); up 3
start 1 a0:100 b0:5
for step in 2 3 4; do must pin $step; done
[ -z "${CONTROL:-}" ] || must durable 4
must call 5
crash
op rollback "$first" || no_setup "the rollback"
start 1 a0:100 b0:5
right "the restore found room"
