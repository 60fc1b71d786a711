#!/bin/bash
# Takes about 30 s.
# Diskless nodes have 2.65 states free. The job pins a checkpoint while an older one is in the drain, calls on, and crashes.
# Right: the pin keeps two copies and reaches the store, the restore finds room, a skip says why, and none comes once the pin is durable.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/nodes.sh.inc"
FREE=265 last=3
nodes "a0 b0" --drain-rate $((MIB / (5 + MIB / 200)))MiB/s
start 0 a0:100 b0:97
must call 1; must call 2; must pin 3
for step in 4 5 6; do
  if try call $step; then last=$step; else skipped_for_room $step; fi
  two_copies && [ -n "$(id_of 3)" ] || wrong "the pin or the newest lacks a copy: $(op list)"
done
start $last a0:100 b0:97
within 200 holds list "any(c['step'] == 3 and c['state'] == 'durable' for c in j)" || wrong "the pin is not durable: $(op list)"
for step in 7 8 9 10; do must call $step; done
stayed_within
right "the pin is durable, and the job saves on"
