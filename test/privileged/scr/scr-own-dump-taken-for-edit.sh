#!/bin/bash
# An SCR model has one routine that routes and writes restart.RANK. It calls that in a checkpoint at step 10, and outside any dataset for a dump at step 15,
# where SCR_Route_file gives the file's own path. The job is killed once rank 0 has written its dump, and before rank 1 has.
# Wrong: Kedge takes the job's own write for the user's edit. The restart from step 10 gives step 15 to rank 0, and step 10 to rank 1.
# Right (promise 3; veloc-scr.md: "unless the job has written that path since"): both read step 10. With CONTROL=1 the dump is an SCR output.
. "$(dirname "$0")/../../lib/lib.sh" connector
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
    if (rank == 0 && dump(15)) raise(SIGKILL);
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
cluster up --nodes 2 --racks 2 --plain-store
job >../log
[ "$(cat restart.0 restart.1 | xargs)" = "15 10" ] || no_setup "the first run: $(cat ../log)"
control || within 20 noted_at_death restart.0
job >../log || no_setup "the restart: $(cat ../log)"
cat ../log
[ "$(starts ../log)" = "10 10" ] && right "both ranks restart from step 10"
wrong "the ranks restart from the steps $(starts <(sort ../log))"
