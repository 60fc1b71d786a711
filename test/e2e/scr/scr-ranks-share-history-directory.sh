#!/bin/bash
# Three ranks route one directory in each of three datasets that are both checkpoints and outputs. Each appends to a history of its own there,
# and the first keeps a log open in that directory's own path all the while.
# Right: every history and the log have all three rows, and no copy is left. With CONTROL=1 the datasets are only outputs.
. "$(dirname "$0")/../../lib/lib.sh" connector
control || export SCR_KEDGE_INHERIT=1
cat >../history.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "scr.h"

#define MUST(holds) (void)((holds) || MPI_Abort(MPI_COMM_WORLD, 3))

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME + 32];
  FILE *file, *log;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST((log = fopen(rank ? "/dev/null" : "out/log", "w")) && !SCR_Init());
  for (int day = 1; day <= 3; day++) {
    MUST(!SCR_Start_output(NULL, SCR_FLAG_OUTPUT | (getenv("CONTROL") ? 0 : SCR_FLAG_CHECKPOINT)) && !SCR_Route_file("out", path));
    sprintf(path + strlen(path), "/ranks/%d", rank);
    MUST((file = fopen(path, "a")) && fprintf(file, "%d\n", day) > 0 && !fclose(file));
    MUST(fprintf(log, "%d\n", day) > 0 && !fflush(log) && !SCR_Complete_output(1));
  }
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../history.c
cluster up --nodes 2 --racks 2 --plain-store
mkdir -p out/ranks; ln -s ranks/0 out/first
ranks 3 ../model || no_setup "the run"
for file in out/{log,first,ranks/{0,1,2}}; do
  [ "$(xargs <$file)" = "1 2 3" ] || wrong "$file has the rows: $(xargs <$file)"
done
[ ! -e .kedge-new ] && [ ! -e .kedge-kept ] || wrong "copies are left: $(find .kedge-new .kedge-kept)"
right "every file has every row"
