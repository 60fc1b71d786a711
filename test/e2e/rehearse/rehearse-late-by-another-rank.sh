#!/bin/bash
# Rank 0 of a right model writes each mean to a numbered file before its checkpoint call. That takes a while, and rank 1 makes its own call meanwhile.
# Wrong: the mean counts as written after the checkpoint, and the verdict is NOTHING PROVEN.
# Right: EXACT. With CONTROL=1 a barrier comes between the mean and the call.
# Needs: openmpi-bin libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1
cat >../model.c <<'M'
#include <mpi.h>
#include <kedge_mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1, sum;
  int rank;
  char path[99];
  kedge_t *k;
  kedge_info_t from;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(!kedge_open_mpi(&k, "job", MPI_COMM_WORLD) && !kedge_protect(k, "x", &x, sizeof x) && kedge_restore(k, &from) >= 0);
  for (long day = from.step + 10; day <= 60; day += 10) {
    x = (x * 31 + day + rank) % 1000003;
    MPI_Allreduce(&x, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) {
      usleep(200000), snprintf(path, sizeof path, "mean.%ld", day / 10);
      FILE *mean = fopen(path, "w");
      MUST(mean && fprintf(mean, "%ld\n", sum) > 0 && !fclose(mean));
    }
    if (getenv("CONTROL")) MPI_Barrier(MPI_COMM_WORLD);
    MUST(kedge_checkpoint(k, day, KEDGE_REQUIRED) >= 0);
  }
  MUST(kedge_close(k) >= 0);
  return MPI_Finalize();
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse --compare 'mean.*' -- mpirun -n 2 ./model >"$T/rehearsal" 2>&1 || wrong "status $? for a right program: $(grep -m1 -E 'PROVEN|BAD|FAILS' "$T/rehearsal")"
right "the rehearsal said EXACT"
