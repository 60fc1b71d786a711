#!/bin/bash
# Two VeloC processes without MPI reject their newest version. The one before is only on the nodes, so the rollback has to drain it first, which takes 20 s here.
# Wrong: the second process gives up on the first, after a limit that is cut from 10 minutes to seconds.
# Right: both restart from the version before. With CONTROL=1 the store is fast.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_slow_store.c
slow=(--drain-rate 400KB/s); control && slow=()
cluster up --nodes 2 --racks 2 -- "${slow[@]}"
job save 1 2 3 >said || no_setup "$(cat said)"
KEDGE_RUN=second KEDGE_PAST_DURABLE=1 job reject >said
[ "$(grep -c 'restarted from version 2' said)" = 2 ] || wrong "$(cat said)"
right "both restarted"
