#!/bin/bash
# OLD is release 0.3.0, under which a store is backed up at step 20, and nodes A then save steps 21 to 25. After the upgrade the store is lost,
# and the backup is put back. Nodes B go on from it, and make step 900 durable. The next allocation is on nodes A.
# Wrong: their records have higher IDs, so the job resumes from step 25.
# Right (promises 4 and 9): it resumes from step 900.
# With CONTROL=1 the backup is never put back: the job goes on from step 25 on nodes A, as after any upgrade.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 3s "${@:3}"; done; up 2; }
mv "$T/rank" "$T/new"; K=${OLD:?}/bin/kedge
P=$OLD build_rank
start one "a0 a1"
play first a0 20 durable || no_setup "the first run: $(cat "$T/first")"
stop a0 a1; cp -a "$S" "$T/backup"
start two "a0 a1" --drain-rate 1KB/s
play first a0 21 22 23 24 25 || no_setup "the second run: $(cat "$T/first")"
stop a0 a1
mv "$T/new" "$T/rank"; K=$P/bin/kedge; want=25
if [ -z "$CONTROL" ]; then
    rm -r "$S"; mv "$T/backup" "$S"; want=900
    start three "b0 b1"
    play second b0 900 durable || no_setup "the run from the backup: $(cat "$T/second")"
    stop b0 b1
fi
start four "a0 a1"
play third a0; cat "$T/third"; op list
[ "$(restored third)" = $want ]
