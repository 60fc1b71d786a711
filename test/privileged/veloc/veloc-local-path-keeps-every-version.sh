#!/bin/bash
# A VeloC job has one rank on each node, and each routes the same name on its node's own disk. It takes 12 checkpoints, and nothing fails or is edited.
# Wrong: the ranks share one note of that path, so each checkpoint finds "a change that this run did not read", and keeps a whole copy for good. Release 0.5.0 keeps at most one in a run.
# Right: the nodes' disks do not fill with the job's own versions. With CONTROL=1 each rank has a name of its own.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../routed.c <<'M'
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(holds) (void)((holds) || MPI_Abort(MPI_COMM_WORLD, 3))

int main(int argc, char **argv) {
  char path[VELOC_MAX_NAME], name[32];
  FILE *file;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "local/state.%d", getenv("CONTROL") ? rank : 0);
  MUST(!VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  for (int version = 1; version <= 12; version++)
    MUST(!VELOC_Checkpoint_begin("model", version) && !VELOC_Route_file(name, path) && (file = fopen(path, "w")) &&
         fprintf(file, "%*d\n", 10 + rank, version) > 0 && !fclose(file) && !VELOC_Checkpoint_end(1) && !VELOC_Checkpoint_wait());
  MUST(!VELOC_Finalize(1));
  return MPI_Finalize();
}
M
build ../routed.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
mkdir local ../node{0,1}
ranks 2 unshare -m sh -c 'mount --bind ../node$OMPI_COMM_WORLD_RANK local && exec ../model' || no_setup "the run"
copies=$(find ../node? -name '*.kedge-kept-*' | wc -l)
[ "$copies" -le 2 ] && right "the nodes hold $copies kept copies"
wrong "after 12 checkpoints, the nodes hold $copies kept copies of the job's own versions"
