#!/bin/bash
# A trial of a VeloC program saves "ocean" and "ice" at step 10. The real experiment then starts afresh with KEDGE_REPLACE, as Kedge advises,
# and dies between its first two calls.
# Wrong: its checkpoint of "ocean" carries the trial's "ice". The next run gets version 10 of both, from two experiments, with no word.
# Right (promise 3): what a run has replaced is not offered with that run's own work. CONTROL=1 dies after both calls.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../coupled.c <<'M'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

/* With arguments, it saves the first as its state under each of the others. With none, it restarts. */
int main(int argc, char **argv) {
  int rank, experiment = argc > 1 ? atoi(argv[1]) : 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg") || VELOC_Mem_protect(0, &experiment, 1, sizeof experiment));
  for (int i = 2; i < argc; i++) MUST(VELOC_Checkpoint(argv[i], 10) || VELOC_Checkpoint_wait());
  if (argc == 1 && VELOC_Restart_test("ocean", 0) == 10 && VELOC_Restart_test("ice", 0) == 10) {
    MUST(VELOC_Restart("ocean", 10));
    int ocean = experiment;
    MUST(VELOC_Restart("ice", 10));
    if (!rank) printf("the ocean is of experiment %d, and the ice of %d\n", ocean, experiment);
  }
  return MPI_Finalize();
}
M
build ../coupled.c
cluster up --nodes 2 --racks 2 --plain-store
: >veloc.cfg
job 1 ocean ice || no_setup "the trial"
KEDGE_REPLACE=$(kept id | awk '{print $NF}')
export KEDGE_REPLACE
job 2 ocean ${CONTROL:+ice} || no_setup "the real experiment"
job >../third || no_setup "the restart: $(cat ../third)"
cat ../third
grep -q 'experiment 2, and the ice of 1' ../third && wrong "$(grep 'the ocean' ../third)"
right "the restart does not mix the two experiments"
