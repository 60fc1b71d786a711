#!/bin/bash
# An SCR dataset is both a checkpoint and an output, and routes out/, where each step writes the state and a new plot. The model restarts by SCR_Current,
# and reads only the state. While it computes its next step, the user copies an old plot, if it is there.
# Wrong: that counts as the restart's read, so every checkpoint of this run is refused.
# Right (promise 12), as in 0.5.0 and 93b944ae: the run has continued the saved work, and saves. With CONTROL=1 nobody copies the plot.
. "$(dirname "$0")/../../lib/lib.sh" connector
export SCR_KEDGE_INHERIT=1
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  char name[32], path[SCR_MAX_FILENAME], command[2 * SCR_MAX_FILENAME];
  int rank, step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init()) return 3;
  if (argc > 2) {
    FILE *f = SCR_Current(argv[2]) ? NULL : fopen("out/state", "r");
    if (!f || fscanf(f, "%d", &step) != 1 || fclose(f)) return 4;
    MPI_Barrier(MPI_COMM_WORLD);
    puts("computing"), fflush(stdout);
    while (access("../go", F_OK)) usleep(10000);
  }
  while (++step <= atoi(argv[1])) {
    sprintf(name, "step.%d", step);
    if (SCR_Start_output(name, SCR_FLAG_CHECKPOINT | SCR_FLAG_OUTPUT) || SCR_Route_file("out", path)) return 5;
    sprintf(command, "d=%s; mkdir -p $d && cd $d && echo %d | tee plot.%d >state", path, step, step);
    if (!SCR_Complete_output(rank > 0 || !system(command)) && rank == 0) printf("saved %d\n", step);
  }
  return SCR_Finalize() | MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
job 2 || no_setup "the first run"
job 5 step.2 >../log &
await grep -q computing ../log
control || [ ! -e out/plot.1 ] || cp out/plot.1 ..
touch ../go; wait $!; status=$?
[ "$status $(grep -c ^saved ../log)" = "0 3" ] && right "the run saves each step"
wrong "status $status, with $(grep -c ^saved ../log) of 3 steps saved: $(cat ../log)"
