#!/bin/bash
# An SCR model keeps its last restart file as NAME.old, and then routes NAME and writes it. It checkpoints step 10, and dumps step 15 in that way
# outside any dataset. Rank 1 is killed before its dump. Nobody edits anything, and `kedge run` launches the job again.
# Wrong: a path with no file is not announced, so the dump passes for the user's edit. The ranks restart from steps 15 and 10, with status 0.
# Right (promise 3; veloc-scr.md, "Your files"): both restart from step 10. With CONTROL=1 it renames after it has routed.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char name[32], old[32], path[SCR_MAX_FILENAME];

static int save(int step) {
  if (!getenv("CONTROL")) rename(name, old);
  if (SCR_Route_file(name, path)) exit(4);
  if (getenv("CONTROL")) rename(name, old);
  FILE *f = fopen(path, "w");
  return f && fprintf(f, "%d\n", step) > 0 && !fclose(f);
}

int main(int argc, char **argv) {
  int rank, have, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", rank), sprintf(old, "restart.%d.old", rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return MPI_Finalize(), 3;
  if (have) {
    FILE *f = SCR_Start_restart(NULL) || SCR_Route_file(name, path) ? NULL : fopen(path, "r");
    if (SCR_Complete_restart(f && fscanf(f, "%d", &step) == 1)) return 5;
    printf("rank %d starts at step %d\n", rank, step);
    return SCR_Finalize() | MPI_Finalize();
  }
  if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Complete_output(save(10))) return 6;
  usleep(20000); /* a file system's clock moves in ticks */
  if (rank == 0 && !save(15)) return 7;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1 && !system("cat restart.? >../left")) raise(SIGKILL);
  pause();
}
C
build "$T/model.c"
run -- mpirun -n 2 ../model >../log 2>&1; status=$?
[ "$(xargs <../left)" = "15 10" ] || no_setup "the first launch: $(cat ../log)"
cat ../log
steps=$(sort ../log | sed -n 's/^rank . starts at step //p' | xargs)
[ "$steps" = "10 10" ] || wrong "the status is $status, and the ranks restart from the steps $steps"
right "both ranks restart from step 10"
