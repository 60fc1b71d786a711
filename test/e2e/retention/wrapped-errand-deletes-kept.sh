#!/bin/bash
# A job keeps its last six saves, by --agent '--keep 6'. Afterwards the operator pins step 2 under `kedge run`, with a time limit before the command.
# Wrong: `kedge run` takes that for a model, so its agents get --keep 2 and not the job's. They delete steps 1 to 4 before the pin is asked for.
# Right (promise 8): a command that launches no rank deletes nothing. With CONTROL=1 there is no `timeout`, and it is known as Kedge's own.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
run --agent "--dir $T/disk --keep 6" -- ../rank 1 durable 2 durable 3 durable 4 durable 5 durable 6 >log 2>&1 || no_setup "$(cat log)"
[ "$(steps durable)" = "1 2 3 4 5 6" ] || no_setup "the store has $(steps durable)"
limit=(timeout 600); ! control || limit=()
run -- "${limit[@]}" kedge pin --step 2; status=$?
[ "$(steps durable)" = "1 2 3 4 5 6" ] || wrong "the pin gave $status, and the store is left with the steps $(steps durable)"
right "all six are kept"
