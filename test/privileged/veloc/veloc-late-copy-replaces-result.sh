#!/bin/bash
# A VeloC program routes "state.RANK" at steps 10 and 20, and sees the second checkpoint finish. At its last step, 25, it writes its result
# to that name by itself, as it did before it had checkpoints, and then calls VELOC_Finalize. There is no fault.
# Wrong: step 20's copy is put in place only by VELOC_Finalize. It replaces the result, which is not kept, with no word and status 0.
# Right (promise 8): the result is at its name, or is kept beside it. CONTROL=1 writes it after VELOC_Finalize.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../finisher.c <<'M'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

static int put(const char *path, int step) {
  FILE *file = fopen(path, "w");
  return !file || fprintf(file, "step%d\n", step) < 0 || fclose(file);
}

int main(int argc, char **argv) {
  char own[32], path[VELOC_MAX_NAME];
  int rank, control = argc > 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(own, "state.%d", rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  for (int step = 10; step <= 20; step += 10) {
    MUST(VELOC_Checkpoint_begin("model", step) || VELOC_Route_file(own, path) || put(path, step) || VELOC_Checkpoint_end(1));
    while (VELOC_Checkpoint_finished() != VELOC_SUCCESS) usleep(10000);
  }
  MUST(control ? VELOC_Finalize(1) || put(own, 25) : put(own, 25) || VELOC_Finalize(1));
  return MPI_Finalize();
}
M
build ../finisher.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
job ${CONTROL:+control} || no_setup "the run"
[ "$(grep -rlx step25 . | wc -l)" -ge 2 ] && right "both results are there"
wrong "no file has the result of step 25, and the two names hold: $(cat state.0 state.1 | xargs)"
