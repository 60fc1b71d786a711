#!/bin/bash
# Each rank of a VeloC program enters its own directory, routes and writes "state", and goes back before VELOC_Checkpoint_end.
# The job's directory has an input of that name too. The real library resolves a name when it is routed.
# Wrong: Kedge resolves it at the end. So the ranks' files never reach their directories, and one of them replaces the input, which is not kept.
# Right (promise 8): each file is where it was routed, and the input is whole. CONTROL=1 goes back after the end.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../routed.c <<'M'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "veloc.h"

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank;
  char path[VELOC_MAX_NAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg") || VELOC_Checkpoint_begin("model", 1));
  MUST(chdir(rank ? "1" : "0") || VELOC_Route_file("state", path));
  FILE *file = fopen(path, "w");
  MUST(fprintf(file, "rank%d\n", rank) < 0 || fclose(file) || (!getenv("CONTROL") && chdir("..")) || VELOC_Checkpoint_end(1));
  VELOC_Finalize(1);
  return MPI_Finalize();
}
M
build ../routed.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
mkdir 0 1; echo input >state
job || no_setup "the run"
found=$(cat state 0/state 1/state | xargs)
[ "$found" = "input rank0 rank1" ] && right "each file is in its place"
wrong "the input and the ranks' two files hold: $found"
