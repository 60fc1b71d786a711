#!/bin/bash
# The store is backed up at step 10, and the run saves steps 20 to 50 ahead of a slow store. The backup is put back, and the job goes on from it on other
# nodes, where it saves step 15. The old nodes join before that is durable.
# Wrong: steps 20 to 50 "follow the floor" (e87f8ea5), so they are not foreign. Step 15's gap passes them over, nothing pins them, and the next saves delete them.
# Right (operate.md, "After a backup is put back": "shows them as passed over, and the newest is pinned"): step 50 is kept.
# With CONTROL=1 the old nodes join after step 15 is durable.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
settled() { rm -rf "$2"; cp -a "$1" "$2" 2>/dev/null && sleep 0.5 && diff -r -x lease "$1" "$2" >/dev/null; }
start() { local n; for n; do agent $n r$n B --nodes 3 --drain-rate 300KB/s --restore-wait 2s; done; }
for n in a b; do agent $n r$n A --nodes 2 --drain-rate 500KB/s; done; up 2
launch first "a b" 10 durable "await$T/go" 20 30 40 50
within 120 said first "durable step 10" && within 120 settled "$S" "$T/backup" || no_setup "no backup"
touch "$T/go"; ended || no_setup "the first run: $(cat "$T/first")"
stop a b; rm -rf "$S"; cp -a "$T/backup" "$S"
op recover || no_setup "recover"
start c e f; up 3
play second "c e" 15 ${CONTROL:+durable} || no_setup "the second run: $(cat "$T/second")"
start a b; up 5
within 120 holds list "[c for c in j if c['step'] == 50]" || no_setup "step 50 is not listed"
[ -n "$CONTROL" ] || holds list "[c for c in j if c['step'] == 15 and c['state'] == 'saved']" || no_setup "step 15 drained too soon"
sleep 2; play third "c e" 16 17 durable || no_setup "the third run: $(cat "$T/third")"
sleep 2; op list
holds list "[c for c in j if c['step'] == 50 and c['pinned']]" || wrong "step 50 was not pinned"
