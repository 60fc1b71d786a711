#!/bin/bash
# The ranks of an SCR job with the default settings write one restart file together. Its first checkpoint is pinned, and all are durable.
# Wrong: the next checkpoint replaces the pin's only copy, and one flipped byte in the newest comes back from the restart with no error.
# Right: the restart gives the saved bytes or fails, and the pin can be restored or was refused. CONTROL=1 has a file for each rank.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../shared.c <<'M'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "scr.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, offered, fd, step = 0;
  char name[32], path[SCR_MAX_FILENAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", getenv("CONTROL") ? rank : 0);
  MUST(!SCR_Init() && !SCR_Have_restart(&offered, NULL));
  if (offered)
    MUST(!SCR_Start_restart(NULL) && !SCR_Route_file(name, path) && pread(fd = open(path, O_RDONLY), &step, 4, 4 * rank) == 4 && !close(fd) &&
         !SCR_Complete_restart(1));
  printf("rank %d starts at step %d\n", rank, step);
  while (step++ < atoi(argv[1]))
    MUST(!SCR_Start_checkpoint() && !SCR_Route_file(name, path) && pwrite(fd = open(path, O_WRONLY | O_CREAT, 0600), &step, 4, 4 * rank) == 4 &&
         !close(fd) && !SCR_Complete_checkpoint(1));
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../shared.c
cluster up --nodes 2 --racks 2 --plain-store
job 1 || { [ -z "$(kept id)" ] && right "the checkpoint was refused"; no_setup "the first run"; }
first=$(kept id) faults=
on "$K" pin "$first" || first=
job 2 || no_setup "the second run"
touch -r restart.0 ../time; flip restart.0 0; touch -r ../time restart.0
job 0 >../said && [ "$(starts ../said)" != "2 2" ] && faults="the ranks saved step 2, and restarted with $(starts ../said). "
if [ -n "$first" ]; then
  on "$K" rollback "$first" || no_setup "the rollback"
  job 0 | tee ../said
  [ "$(starts ../said)" = "1 1" ] || faults+="The durable pin cannot be restored."
fi
[ -z "$faults" ] && right "both checkpoints came back"
wrong "$faults"
