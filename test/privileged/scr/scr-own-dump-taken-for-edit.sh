#!/bin/bash
# An SCR model has one routine that routes and writes restart.RANK. It calls that in a checkpoint at step 10, and outside any dataset for a dump at step 15,
# where SCR_Route_file gives the file's own path. The job is killed once rank 0 has written its dump, and before rank 1 has.
# Wrong: Kedge takes the job's own write for the user's edit. The restart from step 10 gives step 15 to rank 0, and step 10 to rank 1.
# Right (promise 3; veloc-scr.md: "unless the job has written that path since"): when `kedge run` launches it again, both read step 10, with no question.
# With CONTROL=1 the dump is an SCR output.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static int rank;

static FILE *open_restart(const char *mode) {
  char name[32], path[SCR_MAX_FILENAME];
  sprintf(name, "restart.%d", rank);
  return SCR_Route_file(name, path) ? NULL : fopen(path, mode);
}

static int dump(int step) {
  FILE *file = open_restart("w");
  return file && fprintf(file, "%d\n", step) > 0 && !fclose(file);
}

int main(int argc, char **argv) {
  int have, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (!have) {
    if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Complete_output(dump(10))) return 4;
    if (getenv("CONTROL")) SCR_Start_output("dump", SCR_FLAG_OUTPUT);
    if (rank == 0 && dump(15) && !system("cat restart.0 restart.1 >../left")) raise(SIGKILL);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  FILE *file = SCR_Start_restart(NULL) ? NULL : open_restart("r");
  if (SCR_Complete_restart(file && fscanf(file, "%d", &step) == 1)) return 5;
  printf("rank %d starts at step %d\n", rank, step);
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
run -- mpirun -n 2 ../model >../log 2>&1; status=$?
cat ../log
[ "$(xargs <../left)" = "15 10" ] || no_setup "the first launch"
steps=$(sort ../log | sed -n 's/^rank . starts at step //p' | xargs)
[ "$status $steps" = "0 10 10" ] && right "both ranks restart from step 10"
wrong "the status is $status, and the ranks restart from the steps $steps"
