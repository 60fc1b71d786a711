#!/bin/bash
# An SCR dataset is both a checkpoint and an output, and routes a directory. At each step the model writes its state and a new plot there, and its mesh if that is missing.
# Its restart reads the state and the mesh, which looks like reading a stale file.
# Right: the restart is refused until SCR_KEDGE_INHERIT=1, and then has every file. With CONTROL=1 it has that from the start.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME], command[2 * SCR_MAX_FILENAME];
  int have, rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (have) {
    if (SCR_Start_restart(NULL) || SCR_Route_file("out", path)) return 4;
    sprintf(command, "cat %s/state %s/%s >../read", path, path, getenv("CONTROL") ? "plot.2" : "mesh");
    if (SCR_Complete_restart(rank == 0 || !system(command))) return MPI_Finalize(), 5;
  }
  for (int step = 1; !have && step <= 2; step++) {
    if (SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT | SCR_FLAG_OUTPUT) || SCR_Route_file("out", path)) return 6;
    sprintf(command, "d=%s; mkdir -p $d && cd $d && echo %d | tee plot.%d >state && { [ -e mesh ] || echo 2 >mesh; }", path, step, step);
    if (SCR_Complete_output(rank > 0 || !system(command))) return 7;
  }
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
control && export SCR_KEDGE_INHERIT=1
SCR_KEDGE_INHERIT=1 job || no_setup "the first run" # which saves what release 0.6.0 saved with no setting
if ! control; then
  job >../log && wrong "the restart read a file of step 1 unasked"
  grep -q 'out/\(mesh\|plot.1\).*SCR_KEDGE_INHERIT=1' ../log || wrong "the refusal names no way on: $(cat ../log)"
  export SCR_KEDGE_INHERIT=1
fi
rm -rf out ../read
job || wrong "the restart failed"
[ "$(xargs <../read) $(echo out/*)" = "2 2 out/mesh out/plot.1 out/plot.2 out/state" ] && right "the restart has every file"
wrong "the restart read $(xargs <../read), and has $(echo out/*)"
