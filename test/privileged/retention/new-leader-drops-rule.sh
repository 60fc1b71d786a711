#!/bin/bash
# The rule names steps 1 to 5, which wait for a store that is slow but moves. The disks are full, so the job's further calls are skipped. The leader dies.
# Wrong: the new leader has not seen the drain move yet, takes the store for standing still, and drops checkpoints that the rule names.
# Right (promises 7 and 8): all five stay. With CONTROL=1 the leader lives. Needs cgroup v1 and a loop device.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
export KB=2048 GOMAXPROCS=2
disk a0; disk a1; disk b0
start() { agent "$1" "${1:0:1}" A --nodes 3 --keep 1 --keep-durable 1steps:100 --drain-rate 1KB/s --attempt-deadline 300s; }
start a0; up 1; start a1; start b0; up 3
calls=(); for step in {6..400}; do calls+=("t$step" sleep0.2); done
launch out a1 1 2 3 4 5 "await$T/go" "${calls[@]}"
within 120 said out "saved step 5" || no_setup "the saves: $(cat "$T/out")"
for n in a0 a1 b0; do fallocate -l 5G "$T/$n/filler" 2>/dev/null; done
touch "$T/go"
skips() { [ "$(grep -c missed "$T/out")" -ge "$1" ]; }
all() { holds list "{1, 2, 3, 4, 5} <= {int(k['step']) for k in j}"; }
within 120 skips 3 && all && holds status "j['leader'] == 'a0'" || no_setup "before the leader's death: $(tail -n 3 "$T/out"; op list)"
[ -n "$CONTROL" ] || { stop a0; up 2; }
over() { skips 12 || ! all; }
within 60 over; op list; op events | grep 'the rule names'
all
