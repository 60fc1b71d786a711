#!/bin/bash
# Steps 10 and 20 are durable. One bundle of step 10 goes missing in the store and on the nodes, so `kedge verify` lists it as lost. Its other
# bundle is whole in the store. Then the operator runs `kedge clean`.
# Wrong: it says that the nodes "have dropped their copies" and exits with 0, but each keeps its copy of that other bundle.
# Right (`kedge clean --help`: "then delete the copies on the nodes"): the copies go, or the command does not say that they have.
# With CONTROL=1 nothing goes missing.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2; done; up 2; }
start A
play first "a b" 10 durable 20 durable || no_setup "the first run: $(cat "$T/first")"
stop a b
file=$(ls "$S/checkpoints/$(saved_id first 10)"-*/00/*.bundle) || no_setup "no file"
name=$(basename "$file" .bundle)
[ -n "$CONTROL" ] || find "$S" "$T/a" "$T/b" -name "${name%-*}*.bundle" -delete
start B
op verify --timeout 110s
op clean --timeout 110s | tee "$T/said"
grep -q "have dropped their copies\.$" "$T/said" || exit 0
gone() { [ -z "$(find "$T/a" "$T/b" -name '*.bundle')" ]; }
within 60 gone || { echo "the nodes still have:"; find "$T/a" "$T/b" -name '*.bundle'; exit 1; }
