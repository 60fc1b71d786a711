#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# The store is slow. Steps 10 and 20 are saved, and the job has ended. Both nodes that hold step 20 restart, so `kedge drain --wait`
# goes for step 10 after --restore-wait. The two nodes are back with their disks long before that drain ends.
# Wrong: the command exits with 0 once step 10 is durable. Step 20, the newest, is listed as saved and is not in the store.
# Right (operate.md: it fails if the newest cannot be made whole in the store): it waits for step 20, or fails.
# With CONTROL=1 the nodes are back before the command is given.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KB=2048
start() { agent "$1" "r$1" A --restore-wait 2s --drain-rate 200KB/s; }
for n in a b c d e f; do start $n; done; up 6
holders() { echo "$1" "$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == '$1'][0]")"; }
run first a 10 || nope "the first run: $(cat "$d/first")"
old=" $(holders a) "
for n in b c d e f; do away=$(holders $n); [[ $old == *" $n "* || $old == *" ${away#* } "* ]] || break; done
run second "$n" 20 || nope "the second run: $(cat "$d/second")"
# shellcheck disable=SC2086
stop $away
within 30 holds list "[c for c in j if c['step'] == 20 and c['bundles_unreachable']]" || nope "step 20 is still in reach: $(op list)"
back() { for n in $away; do start "$n"; done; up 6; }
[ -z "$CONTROL" ] || back
op drain --wait --timeout 90s >"$d/drain" 2>&1 & command=$!
if [ -z "$CONTROL" ]; then sleep 5; back; holds list "[c for c in j if c['step'] == 10 and c['state'] == 'saved']" || nope "step 10 drained too soon"; fi
wait $command; rc=$?
stop "${!pid[@]}" # the job script gives up its nodes
echo "drain --wait exited with $rc: $(cat "$d/drain")"
[ $rc != 0 ] || [ -n "$(find "$store" -name "manifest-$(id_of second 20)")" ] || { echo "step 20 is not in the store"; exit 1; }
