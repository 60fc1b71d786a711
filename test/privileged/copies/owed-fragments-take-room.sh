#!/bin/bash
# The rule keeps every tenth step, and the store lags: step 30 is durable, and steps 10 and 20 wait on the nodes. The allocation is killed, and the next
# has only one of its four nodes. The waiting checkpoints can never be whole again. The store still lags.
# Wrong: their fragments are still "owed to the store", and are never given up for room. After three saves, every call fails.
# Right (promise 7): checkpoints that are lost go for room, and saves go on.
# With CONTROL=1 all four nodes are new.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
start() { local n; for n in $1; do agent "$n" "r${n#?}" "${@:2}" --nodes 4 --disk 72MiB --restore-wait 2s --keep-durable 2,10steps:50; done; up 4; }
old="n0 n1 n2 n3" new="n0 m1 m2 m3"; ! control || new="m0 m1 m2 m3"
start "$old" A --drain-rate 4MB/s
play first "$old" 1 10 20 30 && await holds list "j[0]['state'] == 'durable'" || no_setup "$(cat first)"
await holds list "j[-1]['state'] == 'durable'"
op list
stop $old
start "$new" B --drain-rate 200KB/s
play second "$new" r31 r32 r33 r34 r35 || no_setup "$(cat second)"
grep '^rank 0' second; op list; du -sm $new
said second "saved step 35" || wrong "$(grep -c '^rank 0 missed' second) of 5 calls failed, while the nodes keep parts of the lost steps $(steps lost): $(grep -m1 '^rank 0 missed' second)"
right "saves go on"
