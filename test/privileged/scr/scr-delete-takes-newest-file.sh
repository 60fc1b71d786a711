#!/bin/bash
# Each checkpoint of an SCR program has a state under a new name, and the grid, which `cp -p` copies to one fixed name.
# SCR_CACHE_BYPASS is 1. After each checkpoint the program deletes the one before with SCR_Delete.
# Wrong: that deletes the newest checkpoint's grid too, since its size and time are the same. No checkpoint is left to restart from.
# Right ("never the newest checkpoint"): the next run starts at step 2. CONTROL=1 copies without -p.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../tidy.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "scr.h"

#define MUST(holds) if (!(holds)) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, offered, step = 0;
  char dataset[SCR_MAX_FILENAME], text[2 * SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  FILE *file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(!SCR_Init() && !SCR_Have_restart(&offered, dataset));
  if (offered) {
    sprintf(text, "%s.%d", dataset, rank);
    MUST(!SCR_Start_restart(dataset) && !SCR_Route_file(text, path) && (file = fopen(path, "r")) && fscanf(file, "%d", &step) == 1 && !fclose(file));
    MUST((rank || (!SCR_Route_file("grid", path) && !access(path, R_OK))) && !SCR_Complete_restart(1));
  }
  printf("rank %d starts at step %d\n", rank, step);
  while (step++ < 2) {
    sprintf(dataset, "step%d", step), sprintf(text, "%s.%d", dataset, rank);
    MUST(!SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT) && !SCR_Route_file(text, path) && (file = fopen(path, "w")) && fprintf(file, "%d\n", step) > 0 && !fclose(file));
    MUST(rank || (!SCR_Route_file("grid", path) && sprintf(text, "%s ../grid %s", argv[1], path) && !system(text)));
    sprintf(dataset, "step%d", step - 1);
    MUST(!SCR_Complete_output(1) && (step == 1 || !SCR_Delete(dataset)));
  }
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../tidy.c
cluster up --nodes 2 --racks 2 --plain-store
echo cells >../grid
export SCR_CACHE_BYPASS=1
copy='cp -p'
control && copy='cp'
job "$copy" || no_setup "the first run"
job "$copy" | tee ../said
[ "$(starts ../said)" = "2 2" ] && right "it restarted from the newest checkpoint"
wrong "step 2 was durable, and cannot be restarted; the directory has $(ls | paste -sd' ')"
