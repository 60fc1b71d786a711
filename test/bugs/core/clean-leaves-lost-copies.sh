#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# Steps 10 and 20 are durable. One bundle of step 10 goes missing in the store and on the nodes, so `kedge verify` lists it as lost. Its other
# bundle is whole in the store. Then the operator runs `kedge clean`.
# Wrong: it says that the nodes "have dropped their copies" and exits with 0, but each keeps its copy of that other bundle.
# Right (`kedge clean --help`: "then delete the copies on the nodes"): the copies go, or the command does not say that they have.
# With CONTROL=1 nothing goes missing.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2; done; up 2; }
start A
run first "a b" 10 durable 20 durable || nope "the first run: $(cat "$d/first")"
stop a b
file=$(ls "$store/checkpoints/$(id_of first 10)"-*/00/*.bundle) || nope "no file"
name=$(basename "$file" .bundle)
[ -n "$CONTROL" ] || find "$store" "$d/a" "$d/b" -name "${name%-*}*.bundle" -delete
start B
op verify --timeout 30s
op clean --timeout 30s | tee "$d/said"
grep -q "have dropped their copies\.$" "$d/said" || exit 0
gone() { [ -z "$(find "$d/a" "$d/b" -name '*.bundle')" ]; }
within 12 gone || { echo "the nodes still have:"; find "$d/a" "$d/b" -name '*.bundle'; exit 1; }
