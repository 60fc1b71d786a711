#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The drain lags, so step 8000 is only on the nodes, and step 9000 is durable. The store is backed up while the agents are up and idle. Then the
# operator rolls back to step 8000 by mistake. To undo that, they stop the agents, put the backup in the store's place, and run `kedge recover`.
# Wrong: recover lists step 9000 as durable, but the next run resumes from step 8000, and its saves delete step 9000.
# Right (format.md, "Copies and backups": "The job goes on from the backup. Newer checkpoints on the nodes are passed over"): it resumes from 9000.
# With CONTROL=1 the agents are started again between the backup and the rollback.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 "${@:2}"; done; up 2; }
start A --drain-rate 300KB/s
run first "a b" 7000 8000 9000 durable || nope "the first run: $(cat "$d/first")"
holds list "[c for c in j if c['step'] == 8000 and c['state'] == 'saved']" || nope "step 8000 is not on the nodes alone"
settled() { rm -rf "$d/backup"; cp -a "$store" "$d/backup" 2>/dev/null && sleep 1 && diff -r -x lease "$store" "$d/backup" >/dev/null; }
within 30 settled || nope "no backup"
[ -z "$CONTROL" ] || { stop a b; start B; }
op rollback --step 8000 || nope "rollback"
stop a b
rm -rf "$store"; cp -a "$d/backup" "$store"
op recover || nope "recover"
start C
run second "a b" 9010 durable 9020 durable; grep '^rank 0 restored' "$d/second"; op list
[ "$(restored second)" = 9000 ] || { echo "the job resumed from step $(restored second), and not from the backup's 9000"; exit 1; }
