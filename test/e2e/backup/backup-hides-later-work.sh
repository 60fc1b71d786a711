#!/bin/bash
# The store is backed up at step 10 between two runs, and the same allocation goes on to step 50. The backup is put back. The next allocation has two of the three
# nodes, which have all of step 50, and one new node. No other nodes have gone on from the backup, so no ID can be in dispute.
# Wrong: step 50 is neither listed nor pinned, `kedge rollback` cannot take it, and `kedge drain --wait` succeeds without it.
# Right (operate.md, "After a backup is put back": "`kedge list` shows them as passed over, and the newest is pinned"): step 50 reaches the store.
# With CONTROL=1 the next allocation has the same three nodes.
. "$(dirname "$0")/../../lib/lib.sh" agents
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 3 --restore-wait 2s; done; up 3; }
kept() { holds list "[c for c in j if c['step'] == 50 and c['pinned']]"; }
start A "a b c"
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
within 120 settled "$S" "$T/backup" || no_setup "no backup"
play second "a b" 20 durable 50 durable || no_setup "the second run: $(cat "$T/second")"
stop a b c; rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start B "a b $([ -n "$CONTROL" ] && echo c || echo e)"
within 60 kept; op drain --wait --timeout 110s; op list
kept || wrong "step 50 is whole on the nodes, and is not listed"
