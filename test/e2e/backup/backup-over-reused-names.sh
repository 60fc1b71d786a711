#!/bin/bash
# A store is backed up at step 10, and again at step 20. The first backup is put back, and other nodes make steps 30 to 50 durable, the first of them a pin
# with step 20's ID. The second backup is then copied over the store, and the operator runs `kedge recover`.
# Wrong: both histories gave their directories the same names, so the copy has replaced the pin's manifest, and the pin is now step 20.
# Right (promise 8): the pin is still step 30. With CONTROL=1 nothing is copied over the store.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=64
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --restore-wait 3s "${@:3}"; done; }
start A "a b" --nodes 2; up 2
play first "a b" 10 durable || no_setup "$(cat "$T/first")"
stop a b
clock_was_fast # so that IDs can come again
cp -a "$S" "$T/early"
start B "a b" --nodes 2; up 2
play second "a b" 20 durable || no_setup "$(cat "$T/second")"
stop a b; mv "$S" "$T/late"; mv "$T/early" "$S"
start C "c e" --nodes 2; up 2
play third "c e" p30 durable 40 durable 50 durable || no_setup "$(cat "$T/third")"
[ "$(saved_id third 30)" = "$(saved_id second 20)" ] || no_setup "the IDs differ"
stop c e
control || cp -a "$T/late/." "$S"
op recover || no_setup "recover"
op rollback "$(saved_id third 30)" || wrong "the pin is gone"
start D "f g" --nodes 2; up 2
play fourth "f g"; op list
[ "$(restored fourth)" = 30 ] && right "the pin is step 30"
wrong "the pin of step 30 gave: $(cat "$T/fourth")"
