#!/bin/bash
# A job has missed the pin of step 10. Its next run pins step 30, and the call returns KEDGE_OK. While that checkpoint is being saved,
# the operator gives up the one missed pin that Kedge lists, with `kedge unpin --missed`. A power cut then cuts the save short.
# Wrong: the command has also closed the debt for step 30, which was not missed then. That pin is gone, is not listed, and `kedge drain --wait` gives 0.
# Right (promise 13): step 30 is pinned in the store, or is listed as missed, so that the drain fails.
# With CONTROL=1 the operator gives the command just before the call.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=512
start() { agent n0 rack "$1" --nodes 2 "${@:2}"; agent n1 rack "$1" --nodes 2 "${@:2}"; up 2; }
missed() { ask status "*[m['step'] for m in j.get('missed_pins', [])]"; }
# cut_short STEP COMMAND...: the command runs after the pinned call has succeeded, and before the power cut.
cut_short() {
  launch "run$1" "n0 n1" "q$1" "touch$T/called$1" "await$T/never"
  await test -e "called$1"
  ! grep unrecorded "run$1" || no_setup "the pin was not recorded"
  "${@:2}"
  stop n0 n1; crash
}
waive() {
  [ "$(missed)" = 10 ] || no_setup "the missed pins are: $(missed); $(op status --json)"
  op unpin --missed || no_setup "the unpin"
}

start A; play first "n0 n1" 1 durable || no_setup "$(cat first)"; stop n0 n1
start B --drain-rate 10KB/s; cut_short 10 true
start C --drain-rate 10KB/s
if control; then waive; cut_short 30 true; else cut_short 30 waive; fi
start D
op drain --wait --timeout 100s; status=$?
op list
holds list "any(c['step'] == 30 and c['pinned'] and c['state'] == 'durable' for c in j)" && right "step 30 is pinned"
[ $status != 0 ] || wrong "the pin of step 30 returned KEDGE_OK and is gone; the missed pins are [$(missed)], and drain --wait gave 0"
right "drain --wait gave $status, and the missed pins are [$(missed)]"
