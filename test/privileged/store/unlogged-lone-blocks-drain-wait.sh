#!/bin/bash
# One of two racks is down, so step 10 is saved through the store. The store takes its manifest, and then refuses the log's entry.
# The rack returns, and step 20 is committed in two racks. Then all agents restart, with a store that is well. Needs: root, for chattr.
# Wrong: step 20 becomes durable, but step 10 waits for its log entry for ever, since no drain takes a checkpoint older than the newest
#   durable one. `kedge drain --wait` waits for it without end.
# Right (promise 13): `kedge drain --wait` exits with 0.
# With CONTROL=1 the store takes the log's entry before the restart.
. "$(dirname "$0")/../../lib/lib.sh" agents
at_exit 'chattr -i "$S/log"'
export KB=1024 GOMAXPROCS=2
start() { local n; for n in $1; do agent "$n" "${n:0:1}" A --nodes 3 --restore-wait 3s "${@:2}"; done; }
start "a0 a1" --drain-rate 300KB/s; up 2; start b0 --drain-rate 300KB/s; up 3
launch first a0 1 durable "touch$T/one" "await$T/down" c10 "await$T/back" c20 sleep60
within 120 test -e "$T/one" || no_setup "step 1: $(cat "$T/first")"
stop b0; up 2; touch "$T/down"
id=$(($(saved_id first 1) + 1))
announced() { grep -qs "checkpoints/$id-" "$S"/log/*.copy; }
within 120 announced && chattr +i "$S/log" || no_setup "step 10 is not drained, or chattr fails"
within 120 compgen -G "$S/checkpoints/$id-*/manifest-$id.copy" >/dev/null || no_setup "step 10 has no manifest"
holds list "any(k['step'] == 10 for k in j)" && no_setup "step 10 is in the log"
start b0 --drain-rate 300KB/s; up 3; touch "$T/back"
recorded() { [ "$(find "$T"/[ab]? -name "$((id + 1)).record" | wc -l)" = 3 ]; }
within 120 recorded || no_setup "step 20 is not committed"
[ -z "$CONTROL" ] || { chattr -i "$S/log"; within 120 holds list "any(k['step'] == 10 for k in j)" || no_setup "step 10 is not in the log"; }
crash; stop a0 a1 b0; chattr -i "$S/log"
start "a0 a1 b0"; up 3
within 120 holds list "any(k['step'] == 20 and k['state'] == 'durable' for k in j)" || no_setup "step 20 has not drained"
op list
op drain --wait --timeout 110s || { op status; exit 1; }
