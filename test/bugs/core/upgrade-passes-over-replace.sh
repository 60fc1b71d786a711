#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# OLD is release 0.3.0. Under it, a campaign ends at step 9000, and a second begins from that state with KEDGE_REPLACE. It saves steps 10 to 60 ahead of a slow store.
# The operator stops the agents and upgrades, as the changelog says. No backup is involved.
# Wrong: steps 50 and 60 are taken for work from after a backup. They are passed over, and the job resumes from step 10.
# Right (promise 4; CHANGELOG: "Stores, nodes' disks ... open unchanged"): the job resumes from step 60.
# With CONTROL=1 the new release runs throughout.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
old=${OLD:?}; [ -z "$CONTROL" ] || old=$p
mv "$d/rank" "$d/new-rank"; cc -O2 -o "$d/rank" "$here/rank.c" -I"$old/include" -L"$old/lib" -lkedge -Wl,-rpath,"$old/lib" || nope "cc"
start() { local n; for n in a b; do agent "$n" "r$n" "$1" --nodes 2 "${@:2}"; done; up 2; }
k=$old/bin/kedge; start A
run first "a b" 9000 durable || nope "the first run: $(cat "$d/first")"
stop a b; start B --drain-rate 10KB/s
KEDGE_REPLACE=$(id_of first 9000) run second "a b" 10 20 30 40 50 60 || nope "the second run: $(cat "$d/second")"
op list; stop a b
k=$p/bin/kedge; mv "$d/new-rank" "$d/rank"; start C
run third "a b" || nope "the third run: $(cat "$d/third")"
op list
[ "$(restored third)" = 60 ] || { echo "step 60 was saved, and the job resumed from step $(restored third)"; exit 1; }
