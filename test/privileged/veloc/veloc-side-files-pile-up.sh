#!/bin/bash
# A VeloC model has two names. For "ocean", it writes the routed file, and in that directory an index whose name has the step. There is no fault.
# Wrong: each checkpoint carries every earlier step's index, and holds each open. Checkpoints grow without end, until all fail at the limit on open files.
# Right (veloc-scr.md: a checkpoint carries the latest version of each name): all 150 steps are saved. With CONTROL=1 the index has one name.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <veloc.h>

static int put(const char *path, int step) {
  FILE *file = fopen(path, "w");
  return file && fprintf(file, "%d\n", step) > 0 && !fclose(file);
}

static int write_ocean(int rank, int step) {
  char name[32], path[2 * VELOC_MAX_NAME];
  sprintf(name, "ocean.%d", rank);
  if (VELOC_Route_file(name, path) || !put(path, step)) return 0;
  sprintf(strrchr(path, '/'), "/index.%d.%d", rank, getenv("CONTROL") ? 0 : step);
  return put(path, step);
}

int main(int argc, char **argv) {
  int rank, step = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setrlimit(RLIMIT_NOFILE, &(struct rlimit){128, 128}); /* the usual 1,024 only takes longer */
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Mem_protect(0, &step, 1, sizeof step)) return 3;
  for (; step <= 150; step++)
    if (VELOC_Checkpoint_begin("ocean", step) || VELOC_Checkpoint_end(write_ocean(rank, step)) || VELOC_Checkpoint("ice", step)) return printf("step %d failed\n", step), 4;
  int failed = VELOC_Finalize(1);
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
job >../log && right "every step is saved"
grep -q '^step .* failed' ../log || no_setup "the run: $(cat ../log)"
wrong "$(grep -m1 '^step' ../log): $(grep -m1 'Too many' ../log)"
