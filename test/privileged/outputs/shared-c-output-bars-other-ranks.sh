#!/bin/bash
# Every rank of a C model names energy.txt, and only rank 0 opens and writes it. The job runs to step 2 on two ranks, and goes on with three.
# Wrong: the ranks' marks differ in how each writes the file, so they are taken for those of different files, and the restore is refused.
# Right ("kedge_restore then works for any number of ranks"): as in 0.5.0, the job goes on. With CONTROL=1 only rank 0 names the output.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <kedge_mpi.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#define MUST(ok) if (!(ok)) return printf("refused: %s\n", kedge_error(k)), 1

int main(int argc, char **argv) {
  char path[4096];
  int rank;
  int64_t step = 0;
  kedge_t *k;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(!kedge_open_mpi(&k, "ocean", MPI_COMM_WORLD) && !kedge_protect_same(k, "step", &step, "i8", 0, NULL, KEDGE_ORDER_C));
  if (!rank || !getenv("CONTROL")) MUST(!kedge_output_path(k, "energy.txt", path, sizeof path));
  MUST(kedge_restore(k, NULL) >= 0);
  MPI_Barrier(MPI_COMM_WORLD);
  FILE *energy = rank ? NULL : fopen(path, "a");
  while (step < atoi(argv[1])) {
    if (step++, energy) fprintf(energy, "%d\n", (int)step), fflush(energy);
    MPI_Barrier(MPI_COMM_WORLD);
    MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, NULL));
    MPI_Barrier(MPI_COMM_WORLD);
  }
  if (energy) fclose(energy);
  return kedge_close(k) || MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2
mkdir job; cd job
ranks 2 ../model 2 || no_setup "the first run"
ranks 3 ../model 4 >../log 2>&1; status=$?
[ $status = 0 ] && cmp -s energy.txt <(seq 4) && right "the job goes on, and the output has each step once"
wrong "status $status: $(grep -m1 refused ../log)"
