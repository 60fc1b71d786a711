#!/bin/bash
# An SCR job has SCR_CACHE_BYPASS=0 and SCR_FLUSH=1, and its ranks write one restart file together. The flushed copy is then removed.
# Wrong: the checkpoint succeeds and is listed as durable, but Kedge holds none of its bytes, so the job cannot restart.
# Right ("with 0; a shared file fails"): the checkpoint is refused, or comes back. CONTROL=1 has a file for each rank.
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
  while (step++ < 2)
    MUST(!SCR_Start_checkpoint() && !SCR_Route_file(name, path) && pwrite(fd = open(path, O_WRONLY | O_CREAT, 0600), &step, 4, 4 * rank) == 4 &&
         !close(fd) && !SCR_Complete_checkpoint(1));
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../shared.c
cluster up --nodes 2 --racks 2 --plain-store
export SCR_CACHE_BYPASS=0 SCR_FLUSH=1
job || { [ -z "$(kept id)" ] && right "the checkpoint was refused"; no_setup "the first run"; }
listed=$(kept state)
rm restart.*
job | tee ../said
[ "$(starts ../said)" = "2 2" ] && right "it restarted from Kedge's copy"
wrong "the checkpoints were listed as $listed, and none can be restarted"
