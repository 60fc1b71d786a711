#!/bin/bash
# An old pin has lost its files in the store. The newest checkpoint is whole, and is still on its way to a slow store when the operator exports it.
# Wrong: `kedge export` drains it, and then fails with status 7 and writes nothing, because it has also waited for every pin. Its message advises giving the pin up.
# Right (`kedge export --help`: "a checkpoint that is only saved is drained first"): the newest is exported, as it is once it is durable.
# With CONTROL=1 the pin keeps its files.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in a b; do agent $n r$n A --nodes 2 --drain-rate 400KB/s; done; up 2
play first "a b" p10 durable 11 durable 12 durable || no_setup "the first run: $(cat "$T/first")"
op clean || no_setup "clean"
[ -n "$CONTROL" ] || rm "$S"/checkpoints/"$(saved_id first 10)"-*/00/*.bundle || no_setup "no file to lose"
play second "a b" 20 durable 30 40 || no_setup "the second run: $(cat "$T/second")"
holds list "j[-1]['state'] == 'saved'" || no_setup "step 40 is durable already"
op export "$T/out" && grep -q '"step": *40' "$T/out/checkpoint.json" || { op list; wrong "step 40 was not exported"; }
