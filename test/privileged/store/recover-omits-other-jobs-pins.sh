#!/bin/bash
# A campaign with a pin of step 10 is reset by mistake, and a trial saves under another job's name. The campaign's backup is copied over the store,
# and `kedge recover` lists its checkpoints again, as pins. Later the store loses its log, and is recovered once more.
# Wrong: the campaign's checkpoints are whole, but are no longer listed, with no word. Neither a rollback nor an export can name them.
# Right (`kedge recover --help`): "This lists every whole checkpoint again". Or it says where they are.
# With CONTROL=1 the trial has the campaign's name.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
KEDGE_JOB=ocean run -- ../rank p10 20 || no_setup "the campaign fails"
pin=$(id_of 10)
cp -a "$S" ../backup; op reset --yes || no_setup "no reset"
KEDGE_JOB=$(control && echo ocean || echo trial) run -- ../rank 1 || no_setup "the trial fails"
cp -a ../backup/. "$S"
op recover && [ "$(steps durable)" = "10 20 1" ] || no_setup "the first recover lists steps $(steps durable)"

rm -r "$S/log"
op recover >said 2>&1 || no_setup "$(cat said)"
cat said
grep -q "$pin" said || wrong "recover lists only step $(steps durable), and does not mention the whole pin $pin"
right "the pin is named"
