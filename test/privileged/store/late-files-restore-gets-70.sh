#!/bin/bash
# Each rank of a new job runs a script: `kedge files restore`, some work, and `kedge files save`. Rank 1 starts late, when rank 0 has begun its save.
# Its restore rightly finds no checkpoint, every command exits with 0, and the save is durable.
# Wrong: `kedge run` gives up with 70, since "its restore failed".
# Right: 0, as in release 0.5.0. With CONTROL=1 no rank saves until both have restored.
. "$(dirname "$0")/../../lib/lib.sh" pair
pair_up || no_setup "no cluster"
cat >each.sh <<'END'
set -e
[ $KEDGE_RANK = 0 ] || [ -n "$CONTROL" ] || until kedge status --json | grep -q '"id":"command-[0-9a-f]*-2"'; do sleep 0.05; done
kedge files restore "$PWD/state.%d"
touch restored.$KEDGE_RANK
[ -z "$CONTROL" ] || until [ -e restored.0 ] && [ -e restored.1 ]; do sleep 0.05; done
mkdir -p state.$KEDGE_RANK; echo 1 >state.$KEDGE_RANK/file
kedge files save "$PWD/state.%d"
touch done.$KEDGE_RANK
END
timeout -k 5 110 "$K" run --dir "$T/k" --ranks 2 -- bash each.sh; status=$?
[ -e done.0 ] && [ -e done.1 ] && [ "$(steps durable)" = 1 ] || no_setup "the job did not finish"
[ $status = 0 ] || wrong "status $status for a job that finished, and whose last checkpoint is durable"
right "status 0"
