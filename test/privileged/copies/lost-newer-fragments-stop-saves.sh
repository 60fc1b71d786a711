#!/bin/bash
# The rule keeps every tenth step, and the store lags, so steps 10 to 40 wait on the nodes and fill their nine states of disk. The allocation is killed.
# The next has only one of its four nodes, and a fast store. It resumes from step 2, and lists steps 10 to 40 as lost.
# Wrong: the one old node keeps its parts of those for good, so it has no room for its shard, and the job never saves again.
# Right (promise 7): checkpoints that are lost go for room, as does a newer one that the job has resumed without.
# With CONTROL=1 all four nodes are new.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
start() { local n; for n in $1; do agent "$n" "r${n#?}" "${@:2}" --nodes 4 --disk 72MiB --restore-wait 2s --keep-durable 2,10steps:50; done; up 4; }
old="n0 n1 n2 n3" new="n0 m1 m2 m3"; ! control || new="m0 m1 m2 m3"
start "$old" A
play first "$old" 2 durable || no_setup "$(cat first)"
stop $old
start "$old" B --drain-rate 100KB/s
KEDGE_REQUIRED_TIMEOUT=100 play second "$old" 10 20 30 40 || no_setup "$(cat second)"
await holds list "not any(c.get('bundles_unsynced') for c in j)"
stop $old
start "$new" C
play third "$new" r3 r4 r5 r6 || no_setup "$(cat third)"
[ "$(restored third)" = 2 ] || no_setup "$(cat third)"
grep '^rank 0' third; op list; du -sm $new
said third "saved step 6" || wrong "$(grep -c '^rank 0 missed' third) of 4 required calls failed, while n0 keeps parts of the lost steps $(steps lost), and the store is idle"
right "saves go on"
