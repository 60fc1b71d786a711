#!/bin/bash
# An SCR job has dated names, and 7,400 files in each checkpoint. The first is pinned. Ten checkpoints later, the user edits one of its files
# and rolls back to it.
# Wrong: that checkpoint has left the table of writers, so the edit is set aside, and the restart reads the saved bytes.
# Right: the restart reads the edit, or fails. With CONTROL=1 only two checkpoints follow.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts connector
at_exit 'umount -l "$T/run"'
mount -t tmpfs run "$T/run" && cd "$T/run" || no_setup "no tmpfs"
cat >../many.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "scr.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, offered, step = 0, value = 0;
  char dataset[SCR_MAX_FILENAME], name[64], path[SCR_MAX_FILENAME];
  FILE *file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(!SCR_Init() && !SCR_Have_restart(&offered, dataset));
  if (offered) {
    sprintf(name, "day%d/%d.0", step = atoi(dataset + 3), rank);
    MUST(!SCR_Start_restart(dataset) && !SCR_Route_file(name, path) && (file = fopen(path, "r")) && fscanf(file, "%d", &value) == 1 && !fclose(file) &&
         !SCR_Complete_restart(1));
  }
  printf("rank %d read %d\n", rank, value);
  while (step++ < atoi(argv[1])) {
    sprintf(dataset, "day%d", step);
    MUST(!SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT));
    for (int n = 0; n < 3700; n++) {
      sprintf(name, "day%d/%d.%d", step, rank, n);
      MUST(!SCR_Route_file(name, path) && (file = fopen(path, "w")) && fprintf(file, "%d\n", step) > 0 && !fclose(file));
    }
    MUST(!SCR_Complete_output(1));
  }
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../many.c
cluster up --nodes 2 --racks 2 --plain-store
job 1 && first=$(kept id) && on "$K" pin "$first" || no_setup "the first run"
job "$(control && echo 3 || echo 11)" && on "$K" rollback "$first" || no_setup "the second run"
echo 777 >day1/0.0
job 0 >../said; status=$?; cat ../said
[ $status != 0 ] || grep -qx 'rank 0 read 777' ../said && right "status $status, and $(grep '^rank 0' ../said)"
wrong "the file was edited to 777, and $(grep '^rank 0' ../said)"
