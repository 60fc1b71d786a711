#!/bin/bash
# An SCR dataset is both a checkpoint and an output, and routes out/, where each step writes the state and a new plot. SCR_KEDGE_INHERIT is not set.
# Wrong: the job saves for hours, and learns only at its first restart that it needs the setting. Or a program with no restart calls goes on after SCR_Init.
# Right: the first checkpoint with an inherited file fails, names the setting, and loses no file. With the setting, the job goes on from the one before.
# A checkpoint that has such files fails SCR_Init itself without it. With CONTROL=1 the setting is there from the start.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME], command[2 * SCR_MAX_FILENAME];
  int rank, step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init()) return MPI_Finalize(), 3;
  FILE *f = fopen("out/state", "r");
  if (f && (fscanf(f, "%d", &step) != 1 || fclose(f))) return 4;
  printf("rank %d starts at step %d\n", rank, step);
  while (++step <= 3) {
    if (SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT | SCR_FLAG_OUTPUT) || SCR_Route_file("out", path)) return 5;
    sprintf(command, "d=%s; mkdir -p $d && cd $d && echo %d | tee plot.%d >state", path, step, step);
    if (SCR_Complete_output(rank > 0 || !system(command))) return SCR_Finalize(), MPI_Finalize(), 6;
  }
  return SCR_Finalize() | MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
if ! control; then
  job >../log && wrong "every checkpoint was saved with no setting"
  grep -q 'out/plot.1.*SCR_KEDGE_INHERIT=1' ../log || wrong "the refusal names no way on: $(cat ../log)"
  [ "$(kept step)" = 1 ] && [ "$(cat out/state)" = 1 ] || wrong "the steps $(kept step) are kept, and out/state has $(cat out/state)"
  [ -n "$(find . -name plot.2)" ] || wrong "the refused step's plot is gone"
fi
SCR_KEDGE_INHERIT=1 job >../log || wrong "the way on does not work: $(cat ../log)"
control || [ "$(starts ../log)" = "1 1" ] || wrong "the job went on from the steps $(starts ../log)"
[ "$(echo out/*)" = "out/plot.1 out/plot.2 out/plot.3 out/state" ] || wrong "the directory has $(echo out/*)"
control || { job >../log; [ -z "$(starts ../log)" ]; } || wrong "the program read its directory with no setting"
right "the setting was asked for at the first checkpoint that needs it"
