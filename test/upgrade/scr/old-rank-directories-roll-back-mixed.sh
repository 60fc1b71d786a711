#!/bin/bash
# OLD is release 0.5. Each rank of an SCR job works in a directory of its own, with no SCR_PREFIX, and every checkpoint has the same file names.
# The old release saves c1. After the upgrade the job resumes and saves c2, and the operator then rolls it back to c1.
# Wrong: the second rank's file of c2 is taken for the user's edit of c1, so the restart from c1 gives the ranks different steps.
# Right (promise 3): every rank reads c1. With CONTROL=1 this release has saved c1 too.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_btl=self,vader
control && first=$P || first=${OLD:?}
P=$first build scr_steps.c first; build scr_steps.c
mkdir rank0 rank1
job() { run --max-failures 1 -- mpirun -n 2 sh -c 'cd rank$OMPI_COMM_WORLD_RANK && exec "$@"' sh "$T/$1" "${@:2}"; }
K=$first/bin/kedge job first restart state checkpoint c1 state || no_setup "the first run failed"
job model restart state checkpoint c2 state || no_setup "the second run failed"
op rollback --step 1 || no_setup "no rollback"
job model restart state >../said 2>&1; status=$?; cat ../said
got=$(sed -n 's/^rank . read //p' ../said | sort | xargs)
[ "$got" = "c1 c1" ] || wrong "the restart from c1 read $got, and the status is $status"
right "both ranks read c1"
