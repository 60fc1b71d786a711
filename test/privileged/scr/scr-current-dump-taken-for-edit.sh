#!/bin/bash
# An SCR model restarts by SCR_Current, and reads its files itself. Before its next checkpoint, it routes restart.RANK outside any dataset for a dump at step 15.
# It is killed once rank 0 has written that, and before rank 1 has.
# Wrong: Kedge takes the job's own write for the user's edit. The next restart from step 10 gives step 15 to rank 0, and step 10 to rank 1.
# Right (promise 3): Kedge asks who changed the files, and once they are moved away, both read step 10. With CONTROL=1 the dump is an SCR output.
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
  int step, run = atoi(argv[1]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init()) return 3;
  if (run == 1) {
    if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Complete_output(dump(10))) return 4;
  } else {
    FILE *file = SCR_Current("step.10") ? NULL : open_restart("r");
    if (!file || fscanf(file, "%d", &step) != 1 || fclose(file)) return 5;
    printf("rank %d starts at step %d\n", rank, step);
    if (run == 2 && getenv("CONTROL")) SCR_Start_output("dump", SCR_FLAG_OUTPUT);
    if (run == 2 && rank == 0 && dump(15)) raise(SIGKILL);
  }
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
job 1 >../log || no_setup "the first run: $(cat ../log)"
job 2 >../log
[ "$(cat restart.0 restart.1 | xargs)" = "15 10" ] || no_setup "the second run: $(cat ../log)"
control || { is_asked 3 && mv restart.* ..; } || wrong "the restart did not ask: $(cat ../log)"
job 3 >../log || no_setup "the restart: $(cat ../log)"
cat ../log
[ "$(starts ../log)" = "10 10" ] && right "both ranks restart from step 10"
wrong "the ranks restart from the steps $(starts <(sort ../log))"
