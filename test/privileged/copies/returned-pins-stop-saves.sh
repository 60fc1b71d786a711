#!/bin/bash
# Four pins wait for a slow store, and fill the nodes' nine states of disk. In the next allocation three of the four nodes come later than
# --restore-wait, so the job resumes from step 2. They then bring the pins back whole, and the store is fast.
# Wrong: no pin is drained until the run has saved, and the run cannot save until a pin is drained. The store stays idle, and every call fails.
# Right (promises 7 and 13): the pins reach the store, which frees the room, and saves go on.
# With CONTROL=1 all nodes come in time.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
start() { local n; for n in $1; do agent "$n" "r${n#?}" "${@:2}" --nodes 4 --disk 72MiB --restore-wait 2s; done; }
old="n0 n1 n2 n3" new="n0 m1 m2 m3"
start "$old" A; up 4
play first "$old" 2 durable || no_setup "$(cat first)"
stop $old
start "$old" B --drain-rate 100KB/s; up 4
KEDGE_REQUIRED_TIMEOUT=100 play second "$old" p10 p20 p30 p40 || no_setup "$(cat second)"
await holds list "not any(c.get('bundles_unsynced') for c in j)"
stop $old
start "$new" C; up 4
late() { start "n1 n2 n3" C; up 7; }
! control || late
launch third "$new" awaitgo r+1 r+2 r+3 r+4
await said third restored
control || late
await holds list "[c['step'] for c in j if c['pinned'] and c['state'] != 'lost'] == [10, 20, 30, 40]"
touch go; ended || no_setup "$(cat third)"
grep '^rank 0' third; op list; op status | grep ^Drain
said third "saved step $(($(restored third) + 4))" || wrong "$(grep -c '^rank 0 missed' third) of 4 required calls failed, and the whole pins of steps $(steps saved) are not drained"
right "saves go on"
