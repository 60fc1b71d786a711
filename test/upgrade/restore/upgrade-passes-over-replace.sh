#!/bin/bash
# OLD is release 0.3.0. Under it, a campaign ends at step 9000, and a second begins from that state with KEDGE_REPLACE. It saves steps 10 to 60 ahead of a slow store.
# The operator stops the agents and upgrades, as the changelog says. No backup is involved.
# Wrong: steps 50 and 60 are taken for work from after a backup. They are passed over, and the job resumes from step 10.
# Right (promise 4; CHANGELOG: "Stores, nodes' disks ... open unchanged"): the job resumes from step 60.
# With CONTROL=1 the new release runs throughout.
. "$(dirname "$0")/../../lib/lib.sh" agents
old=${OLD:?}; [ -z "$CONTROL" ] || old=$P
mv "$T/rank" "$T/new-rank"; P=$old build_rank
start() { local n; for n in a b; do agent "$n" "r$n" "$1" --nodes 2 "${@:2}"; done; up 2; }
K=$old/bin/kedge; start A
play first "a b" 9000 durable || no_setup "the first run: $(cat "$T/first")"
stop a b; start B --drain-rate 10KB/s
KEDGE_REPLACE=$(saved_id first 9000) play second "a b" 10 20 30 40 50 60 || no_setup "the second run: $(cat "$T/second")"
op list; stop a b
K=$P/bin/kedge; mv "$T/new-rank" "$T/rank"; start C
play third "a b" || no_setup "the third run: $(cat "$T/third")"
op list
[ "$(restored third)" = 60 ] || wrong "step 60 was saved, and the job resumed from step $(restored third)"
