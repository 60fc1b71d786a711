#!/bin/bash
# An SCR program's I/O layer spills into "PATH.more" beside the routed file if it needs to, and otherwise deletes that name. Kedge saves such files.
# Step 1 spills, and step 2 does not. All settings are the defaults, and there is no fault.
# Wrong: the delete reaches only the staging directory, so step 1's file stays beside step 2's, and the restart reads both with no word.
# Right (promise 3): the restart gets only step 2's files. CONTROL=1 sets SCR_CACHE_BYPASS=0, which keeps each checkpoint's files apart.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../spiller.c <<'M'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <string.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

static void put(const char *path, int step) {
  FILE *file = fopen(path, "w");
  MUST(!file || fprintf(file, "%d\n", step) < 0 || fclose(file));
}

static void show(const char *path, int rank) {
  int step;
  FILE *file = fopen(path, "r");
  if (file && fscanf(file, "%d", &step) == 1) printf("rank %d starts at step %d\n", rank, step);
}

int main(int argc, char **argv) {
  char own[32], name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME + 8];
  int rank, found;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(own, "floats.%d", rank);
  MUST(SCR_Init() || SCR_Have_restart(&found, name));
  if (found) {
    MUST(SCR_Start_restart(name) || SCR_Route_file(own, path));
    show(path, rank);
    show(strcat(path, ".more"), rank);
    MUST(SCR_Complete_restart(1));
  }
  for (int step = 1; !found && step <= 2; step++) {
    sprintf(name, "step%d", step);
    MUST(SCR_Start_output(name, SCR_FLAG_CHECKPOINT) || SCR_Route_file(own, path));
    put(path, step);
    remove(strcat(path, ".more"));
    if (step == 1) put(path, step);
    MUST(SCR_Complete_output(1));
  }
  MUST(SCR_Finalize());
  return MPI_Finalize();
}
M
build ../spiller.c
cluster up --nodes 2 --racks 2 --plain-store
! control || export SCR_CACHE_BYPASS=0
job || no_setup "the first run"
job | tee ../second
[ "$(starts ../second)" = "2 2" ] && right "the restart gets only step 2's files"
wrong "the two ranks read files of the steps: $(starts ../second)"
