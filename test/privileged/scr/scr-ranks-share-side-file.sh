#!/bin/bash
# Each rank of an SCR checkpoint routes its own file, and writes "index" beside it.
# Right (promise 3): if all write the same there, the job restarts. If they write different bytes, the checkpoint is refused, since only one rank's could be kept.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  char name[32], path[SCR_MAX_FILENAME];
  int rank, have;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "step/rank.%d", rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (have && (SCR_Start_restart(NULL) || SCR_Route_file(name, path) || setenv("F", path, 1) || SCR_Complete_restart(!system("echo read: $(cat ${F%/*}/index)")))) return 4;
  if (SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT) || SCR_Route_file(name, path) || setenv("F", path, 1) || system("echo >$F; echo ${SAME:-$F} >${F%/*}/index")) return 5;
  if (SCR_Complete_output(1)) return puts("refused"), 6;
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
SAME=one job >../log && SAME=two job >../log && grep -qx 'read: one' ../log || wrong "equal files: $(cat ../log)"
job >../log
grep -qx 'read: two' ../log && grep -qx refused ../log || wrong "different files: $(cat ../log)"
