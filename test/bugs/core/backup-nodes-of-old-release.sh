#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# OLD is release 0.3.0, under which a store is backed up at step 20, and nodes A then save steps 21 to 25. After the upgrade the store is lost,
# and the backup is put back. Nodes B go on from it, and make step 900 durable. The next allocation is on nodes A.
# Wrong: their records have higher IDs, so the job resumes from step 25.
# Right (promises 4 and 9): it resumes from step 900.
# With CONTROL=1 the backup is never put back: the job goes on from step 25 on nodes A, as after any upgrade.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
export KB=64
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 1s "${@:3}"; done; up 2; }
mv "$d/rank" "$d/new"; k=${OLD:?}/bin/kedge
cc -O2 -o "$d/rank" "$here/rank.c" -I"$OLD/include" -L"$OLD/lib" -lkedge -Wl,-rpath,"$OLD/lib" || nope "cc"
start one "a0 a1"
run first a0 20 durable || nope "the first run: $(cat "$d/first")"
stop a0 a1; cp -a "$store" "$d/backup"
start two "a0 a1" --drain-rate 1KB/s
run first a0 21 22 23 24 25 || nope "the second run: $(cat "$d/first")"
stop a0 a1
mv "$d/new" "$d/rank"; k=$p/bin/kedge; want=25
if [ -z "$CONTROL" ]; then
    rm -r "$store"; mv "$d/backup" "$store"; want=900
    start three "b0 b1"
    run second b0 900 durable || nope "the run from the backup: $(cat "$d/second")"
    stop b0 b1
fi
start four "a0 a1"
run third a0; cat "$d/third"; op list
[ "$(restored third)" = $want ]
