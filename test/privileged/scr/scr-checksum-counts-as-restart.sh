#!/bin/bash
# An SCR program with no restart calls has saved step 100 under a fixed name. It is run again with its restart switch off, so it starts
# over and reads nothing. During its set-up, another process on the node sums the restart files, as a backup does.
# Wrong: that read counts as the program's restart. Its new checkpoints push out step 100 with no pin, and replace its files.
# Right (promise 12): the new checkpoints are refused, or step 100 is still kept. With CONTROL=1 nothing reads the files.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../cold.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "scr.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank;
  char name[32], path[SCR_MAX_FILENAME];
  FILE *file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "state.%d", rank);
  MUST(!SCR_Init() && !fclose(fopen("../setting-up", "w")));
  while (!access("../hold", F_OK)) usleep(10000);
  for (char **step = argv + 1; *step; step++)
    MUST(!SCR_Start_checkpoint() && !SCR_Route_file(name, path) && (file = fopen(path, "w")) && fprintf(file, "step %s\n", *step) > 0 &&
         !fclose(file) && !SCR_Complete_checkpoint(1));
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../cold.c
cluster up --nodes 2 --racks 2 --plain-store
job 100 || no_setup "the first run"
first=$(kept id)
rm ../setting-up; touch ../hold
job 1 2 3 4 5 & second=$!
await test -e ../setting-up
control || cksum state.*
rm ../hold
wait $second; status=$?
[[ " $(kept id) " == *" $first "* ]] || grep -rqx 'step 100' . && right "status $status, and step 100 is kept"
wrong "status $status; checkpoint $first is gone, $(kept id) are kept, and no file has step 100"
