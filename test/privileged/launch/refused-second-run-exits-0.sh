#!/bin/bash
# A script with no `set -e` runs a spin-up to step 10, and then the model to step 30. The model opens Kedge under another job's name, so the agent
# refuses it with KEDGE_EMISMATCH, and it leaves with no kedge_close. The script ends with an echo.
# Wrong: `kedge run` says "the job finished", and exits with 0, at step 10.
# Right (launching.md): 70, as when the refused run is the script's only one.
# With CONTROL=1 both have one name.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.c <<'END'
#include <kedge_mpi.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    kedge_t *k;
    long step = 0;
    MPI_Init(&argc, &argv);
    if (kedge_open_mpi(&k, argv[1], MPI_COMM_WORLD) || kedge_protect(k, "step", &step, sizeof step)) printf("open fails: %s\n", kedge_error(k)), exit(1);
    if (kedge_restore(k, NULL) < 0) printf("restore fails: %s\n", kedge_error(k)), exit(1);
    step = atol(argv[2]);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_close(k)) exit(1);
    return MPI_Finalize();
}
END
build ./model.c
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_btl=self
cat >script.sh <<END
kedge launch -- mpirun ../model $(control && echo ocean || echo spinup) 10
kedge launch -- mpirun ../model ocean 30
echo "the script ends"
END
run --launcher -- bash script.sh >log 2>&1; status=$?
grep -E '^kedge|fails' log
control || grep -q '^open fails' log || no_setup "the model was not refused"
[[ $status != 0 || $(steps durable) == *30 ]] || wrong "status 0 at step $(steps durable) of 30, though Kedge itself refused the model"
right "status $status"
