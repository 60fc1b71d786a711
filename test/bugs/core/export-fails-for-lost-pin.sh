#!/bin/bash
# shellcheck disable=SC2317,SC2154 # `within` calls functions, and lib.sh sets variables
# An old pin has lost its files in the store. The newest checkpoint is whole, and is still on its way to a slow store when the operator exports it.
# Wrong: `kedge export` drains it, and then fails with status 7 and writes nothing, because it has also waited for every pin. Its message advises giving the pin up.
# Right (`kedge export --help`: "a checkpoint that is only saved is drained first"): the newest is exported, as it is once it is durable.
# With CONTROL=1 the pin keeps its files.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
for n in a b; do agent $n r$n A --nodes 2 --drain-rate 400KB/s; done; up 2
run first "a b" p10 durable 11 durable 12 durable || nope "the first run: $(cat "$d/first")"
op clean || nope "clean"
[ -n "$CONTROL" ] || rm "$store"/checkpoints/"$(id_of first 10)"-*/00/*.bundle || nope "no file to lose"
run second "a b" 20 durable 30 40 || nope "the second run: $(cat "$d/second")"
holds list "j[-1]['state'] == 'saved'" || nope "step 40 is durable already"
op export "$d/out" && grep -q '"step": *40' "$d/out/checkpoint.json" || { op list; echo "step 40 was not exported"; exit 1; }
