#!/bin/bash
# As scr-seed-keeps-stale-restart-file.sh, but the model restarts by SCR_Current, and reads its directory itself.
# Wrong: it also reads two files of step 1, and ends with 0. Kedge only says so.
# Right (promise 3): it finds only what step 2 wrote, or is refused before it reads. With CONTROL=1 the dataset is only a checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME], command[3 * SCR_MAX_FILENAME];
  int have = argc > 1;
  MPI_Init(&argc, &argv);
  if (SCR_Init()) return 3;
  if (have && (SCR_Current(argv[1]) || system("cat restart/berg.* >../read"))) return 4;
  for (int step = 1; !have && step <= 2; step++) {
    if (SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT | (getenv("CONTROL") ? 0 : SCR_FLAG_OUTPUT)) || SCR_Route_file("restart", path)) return 6;
    sprintf(command, "mkdir -p %s && for n in $(seq %d); do echo %d >%s/berg.$n; done", path, step == 1 ? 3 : 1, step, path);
    if (SCR_Complete_output(!system(command))) return 7;
  }
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
SCR_KEDGE_INHERIT=1 run --ranks 1 -- ../model || no_setup "the job" # which saves what release 0.6.0 saved with no setting
if ! run --ranks 1 --max-failures 1 -- ../model scr.dataset.2 >../log 2>&1; then
  ! control && [ ! -e ../read ] && grep -q 'berg.*SCR_KEDGE_INHERIT=0' ../log || wrong "the refusal is late, or names no way on: $(cat ../log)"
  SCR_KEDGE_INHERIT=0 run --ranks 1 -- ../model scr.dataset.2 || wrong "the way on does not work"
fi
[ "$(xargs <../read)" = 2 ] && right "the restart reads only the file of step 2"
wrong "the restart from step 2 reads files of the steps $(xargs <../read)"
