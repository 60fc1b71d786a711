#!/bin/bash
# Each rank of an SCR model routes a directory. After a checkpoint it dumps there outside any dataset, and later a rank is killed. All agents live, and nobody edits.
# Wrong: SCR_Init fails in every later run, until a person moves the files away.
# Right (promise 4): `kedge run` launches it again, and it restarts from Kedge's copy. With CONTROL=1 there is no dump.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static char name[32], path[SCR_MAX_FILENAME], file[2 * SCR_MAX_FILENAME];

static FILE *routed(const char *mode) {
  if (SCR_Route_file(name, path)) exit(4);
  mkdir(path, 0700), sprintf(file, "%s/state", path);
  return fopen(file, mode);
}

static int save(int step) {
  FILE *f = routed("w");
  return f && fprintf(f, "%d\n", step) > 0 && !fclose(f);
}

int main(int argc, char **argv) {
  int rank, have, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return MPI_Finalize(), 3;
  if (have) {
    FILE *f = SCR_Start_restart(NULL) ? NULL : routed("r");
    if (SCR_Complete_restart(f && fscanf(f, "%d", &step) == 1)) return 5;
    printf("rank %d starts at step %d\n", rank, step);
    return SCR_Finalize() | MPI_Finalize();
  }
  if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Complete_output(save(10))) return 6;
  if (!getenv("CONTROL") && !save(15)) return 7;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && !system("cat restart.*/state >../left")) raise(SIGKILL);
  pause();
}
C
build "$T/model.c"
run -- mpirun -n 2 ../model >../log 2>&1; status=$?
control || [ "$(xargs <../left)" = "15 15" ] || no_setup "the first launch: $(cat ../log)"
steps=$(sed -n 's/^rank . starts at step //p' ../log | xargs)
[ "$status $steps" = "0 10 10" ] && right "both ranks restart from step 10"
wrong "the status is $status, and the ranks restart from the steps $steps: $(cat ../log)"
