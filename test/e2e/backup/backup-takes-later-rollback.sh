#!/bin/bash
# The drain lags, so step 8000 is only on the nodes, and step 9000 is durable. The store is backed up while the agents are up and idle. Then the
# operator rolls back to step 8000 by mistake. To undo that, they stop the agents, put the backup in the store's place, and run `kedge recover`.
# Wrong: recover lists step 9000 as durable, but the next run resumes from step 8000, and its saves delete step 9000.
# Right (promise 4): the operator is asked, and the job then resumes from 9000.
# With CONTROL=1 the agents are started again between the backup and the rollback.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A --drain-rate 300KB/s
play first "a b" 7000 8000 9000 durable || no_setup "the first run: $(cat "$T/first")"
holds list "[c for c in j if c['step'] == 8000 and c['state'] == 'saved']" || no_setup "step 8000 is not on the nodes alone"
settled() { rm -rf "$T/backup"; cp -a "$S" "$T/backup" 2>/dev/null && sleep 1 && diff -r -x lease "$S" "$T/backup" >/dev/null; }
within 120 settled || no_setup "no backup"
[ -z "$CONTROL" ] || { stop a b; start B; }
op rollback --step 8000 || no_setup "rollback"
# The command needs only the store. Without its record, the nodes have nothing later than the backup to ask about.
within 120 ask list "j[-1]['id']" >rollback || no_setup "no list"
recorded() { [ -n "$(find a b -name "$(cat rollback).record")" ]; }
await recorded
stop a b
rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start C
choose 9000
play second "a b" 9010 durable 9020 durable; grep '^rank 0 restored' "$T/second"; op list
[ "$(restored second)" = 9000 ] || wrong "the job resumed from step $(restored second), and not from the backup's 9000"
