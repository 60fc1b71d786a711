#!/bin/bash
# A VeloC program computes for a second, and saves "ocean" and "ice", four times over. There is no fault, and no restart.
# Wrong: the library restores at each change of name, so `kedge status` counts nearly all of the computation as work redone.
# Right: no work is said to be redone. CONTROL=1 saves one name.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../coupled.c <<'M'
#include <unistd.h>
#include <veloc.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int step;
  MPI_Init(&argc, &argv);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg") || VELOC_Mem_protect(0, &step, 1, sizeof step));
  MUST(VELOC_Restart_test(argv[1], 0) > 0);
  for (step = 1; step <= 4; step++) {
    sleep(1); /* the computation */
    for (int i = 1; i < argc; i++) MUST(VELOC_Checkpoint(argv[i], step));
  }
  MUST(VELOC_Finalize(1));
  return MPI_Finalize();
}
M
build ../coupled.c
cluster up --nodes 2 --racks 2 --plain-store
: >veloc.cfg
names=(ocean)
control || names+=(ice)
job "${names[@]}" || no_setup "the run"
op status >../status && grep -q '^Lost' ../status || no_setup "no status"
grep -q 'work redone' ../status || right "no work is said to be redone"
wrong "$(grep -A1 '^Lost' ../status | xargs)"
