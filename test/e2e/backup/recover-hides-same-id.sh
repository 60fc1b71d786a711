#!/bin/bash
# A store is backed up at step 10, and again at step 20. The first backup is put back, and other nodes save step 9000, which gets step 20's ID.
# The second backup, whose log is the longer, is then copied over the store, and the operator runs `kedge recover`.
# Wrong: it lists step 20, and says nothing of step 9000, which is whole in the store.
# Right: it names that directory, and the way that it gives leads to step 9000.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent "$n" "r$n" "$1" --nodes 2 --restore-wait 2s; done; up 2; }
start A "a b"; play first "a b" 10 durable || no_setup "$(cat first)"
stop a b
clock_was_fast # so that IDs can come again
cp -a "$S" early
start B "a b"; play second "a b" 20 durable || no_setup "$(cat second)"
for _ in $(seq 10); do op pin "$(saved_id second 20)" && op unpin "$(saved_id second 20)" || no_setup "no longer log"; done >/dev/null
stop a b; mv "$S" late; cp -a early "$S"
start C "c d"; play third "c d" 9000 durable || no_setup "$(cat third)"
stop c d
id=$(saved_id third 9000); dir=$(cd "$S" && echo checkpoints/"$id"-*)
[ "$id" = "$(saved_id second 20)" ] || no_setup "the ID did not come again"
cp -a late/. "$S"
op recover 2>&1 | tee said
grep -q "step 9000.*$dir" said || wrong "recover does not tell of step 9000"
mkdir -p other/checkpoints; cp -a "$S/$dir" other/checkpoints; S=$T/other
op recover || wrong "the directory makes no store"
start D "c d"; play fourth "c d"
[ "$(restored fourth)" = 9000 ] || wrong "the job did not resume from it: $(cat fourth)"
