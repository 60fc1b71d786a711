#!/bin/bash
# The store is slow. Steps 10 and 20 are saved, and the job has ended. Both nodes that hold step 20 restart, so `kedge drain --wait`
# goes for step 10 after --restore-wait. The two nodes are back with their disks long before that drain ends.
# Wrong: the command exits with 0 once step 10 is durable. Step 20, the newest, is listed as saved and is not in the store.
# Right (operate.md: it fails if the newest cannot be made whole in the store): it waits for step 20, or fails.
# With CONTROL=1 the nodes are back before the command is given.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048
start() { agent "$1" "r$1" A --restore-wait 2s --drain-rate 200KB/s; }
for n in a b c d e f; do start $n; done; up 6
holders() { echo "$1" "$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == '$1'][0]")"; }
play first a 10 || no_setup "the first run: $(cat "$T/first")"
old=" $(holders a) "
for n in b c d e f; do away=$(holders $n); [[ $old == *" $n "* || $old == *" ${away#* } "* ]] || break; done
play second "$n" 20 || no_setup "the second run: $(cat "$T/second")"
# shellcheck disable=SC2086
stop $away
within 120 holds list "[c for c in j if c['step'] == 20 and c['bundles_unreachable']]" || no_setup "step 20 is still in reach: $(op list)"
back() { for n in $away; do start "$n"; done; up 6; }
[ -z "$CONTROL" ] || back
op drain --wait --timeout 90s >"$T/drain" 2>&1 & command=$!
if [ -z "$CONTROL" ]; then sleep 5; back; holds list "[c for c in j if c['step'] == 10 and c['state'] == 'saved']" || no_setup "step 10 drained too soon"; fi
wait $command; rc=$?
stop "${!pid[@]}" # the job script gives up its nodes
echo "drain --wait exited with $rc: $(cat "$T/drain")"
[ $rc != 0 ] || [ -n "$(find "$S" -name "manifest-$(saved_id second 20)")" ] || wrong "step 20 is not in the store"
