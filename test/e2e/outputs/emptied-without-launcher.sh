#!/bin/bash
# As in emptied-protected-output.sh, a model empties its output's name as it starts. After its first launch, no `kedge run` moves that name aside.
# It is killed between two checkpoints and before a restore. It finishes, is extended, taken back, and taken forward again.
# Wrong: the saved rows are gone. Right: the file is that of an unbroken run. With CONTROL=1 the model leaves the name alone.
. "$(dirname "$0")/../../lib/lib.sh" local statistics
build statistics.c
cluster up --nodes 2 --racks 2
mkdir job; cd job
export HOW=emptied; control && HOW=path
by_hand() { on env KEDGE_RANK=0 KEDGE_SIZE=1 KEDGE_LAUNCH=1 KEDGE_RUN=run$((++runs)) ../model "$@"; }
job() { by_hand "$1" || wrong "status $? on the way to step $1"; has_rows "$1" stats.0000; }

"$K" run --dir "$T/k" --ranks 1 -- ../model 10 || no_setup "status $?"
by_hand 20 17; by_hand 20 0
job 20
job 30
last=$(id_of 30)
op rollback --step 10 && job 15 && op rollback "$last" || no_setup "no rollback"
job 35
right "the file is that of an unbroken run"
