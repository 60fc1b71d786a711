#!/bin/bash
# Each rank of a VeloC program routes the same original name, "state", and writes its own data at the path that it is given.
# Wrong: each rank's file is copied to that one path. At the restart, a rank takes the other's file there for the user's edit, and reads it.
# Right (promise 3): each rank reads what it wrote, or the checkpoint is refused. CONTROL=1 has a name for each rank.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../routed.c <<'M'
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank;
  char name[32], path[VELOC_MAX_NAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int version = atoi(argv[1]);
  sprintf(name, getenv("CONTROL") ? "state.%d" : "state", rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg") == VELOC_SUCCESS);
  for (int restarts = version > 1; restarts >= 0; restarts--) {
    int step = rank ? 2222 : 11;
    MUST((restarts ? VELOC_Restart_begin : VELOC_Checkpoint_begin)("model", version - restarts) == VELOC_SUCCESS && VELOC_Route_file(name, path) == VELOC_SUCCESS);
    FILE *file = fopen(path, restarts ? "r" : "w");
    MUST(file && (restarts ? fscanf(file, "%d", &step) : fprintf(file, "%d", step)) > 0 && !fclose(file));
    MUST((restarts ? VELOC_Restart_end : VELOC_Checkpoint_end)(1) == VELOC_SUCCESS);
    if (restarts) printf("rank %d read %d\n", rank, step);
  }
  VELOC_Finalize(1);
  return MPI_Finalize();
}
M
build ../routed.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
job 1 || { [ -z "$(kept id)" ] && right "the checkpoint was refused"; no_setup "the first run"; }
# The two ranks' copies race, so it takes some runs.
for version in {2..60}; do
  job "$version" | tee ../said
  got=$(grep '^rank . read' ../said | sort | cut -d' ' -f4 | xargs)
  [ "$got" = "11 2222" ] || wrong "the ranks wrote 11 and 2222, and run $version read: $got"
done
right "both ranks always read what they wrote"
