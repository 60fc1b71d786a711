#!/bin/bash
# An SCR dataset is both a checkpoint and an output, and always has the name restart/. Rank 0 routes that directory, and writes its index there.
# Each rank routes its own file, restart/state.RANK. The job takes three checkpoints, ends, and is resumed. There is no fault.
# Wrong: rank 0's directory begins as a copy of the last one, so the checkpoint holds each rank's file twice, once of the step before.
# Every restart then fails in SCR_Init, as it puts one of the two back.
# Right (promise 3): both ranks start at step 3, as in 0.5.0. With CONTROL=1 the dataset is only a checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
  char own[64], path[SCR_MAX_FILENAME], index[SCR_MAX_FILENAME + 8];
  int rank, have, step = 0;
  FILE *f;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(own, "restart/state.%d", rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (have) {
    if (SCR_Start_restart(NULL) || SCR_Route_file(own, path) || !(f = fopen(path, "r"))) return 4;
    if (SCR_Complete_restart(fscanf(f, "%d", &step) == 1 && !fclose(f))) return 5;
  }
  printf("rank %d starts at step %d\n", rank, step);
  while (step < atoi(argv[1])) {
    sprintf(path, "step.%d", ++step);
    if (SCR_Start_output(path, SCR_FLAG_CHECKPOINT | (getenv("CONTROL") ? 0 : SCR_FLAG_OUTPUT))) return 6;
    if (rank == 0) {
      if (SCR_Route_file("restart", path)) return 7;
      mkdir(path, 0777);
      sprintf(index, "%s/index", path);
      if (!(f = fopen(index, "w")) || fprintf(f, "%d\n", step) < 0 || fclose(f)) return 8;
    }
    if (SCR_Route_file(own, path) || !(f = fopen(path, "w"))) return 9;
    if (SCR_Complete_output(fprintf(f, "%d\n", step) > 0 && !fclose(f))) return 10;
  }
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2
job 3 >../first; status=$?
cat ../first
[ $status = 0 ] && [ "$(cat restart/state.*)" = $'3\n3' ] || no_setup "the first run"
job 3 >../second; status=$?
cat ../second; grep -r . restart
[ $status = 0 ] || wrong "the restart gave $status, and the ranks start at: $(starts ../second)"
[ "$(starts ../second)" = "3 3" ] && right "both ranks start at step 3"
wrong "the restart succeeded, and the ranks start at the steps $(starts ../second)"
