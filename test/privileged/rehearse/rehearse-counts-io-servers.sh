#!/bin/bash
# A sound model has an I/O server, which it leaves out of Kedge's communicator as outputs.md says. It is rehearsed on 3 ranks, and resumed on 2.
# Wrong: it did resume on 2 ranks, but the verdict is NOTHING PROVEN, since one of those saved.
# Right: EXACT, as in 0.5.0. CONTROL=1 has no I/O server.
# Needs: openmpi-bin libopenmpi-dev.
. "$(dirname "$0")/../../lib/lib.sh"
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 OMPI_MCA_hwloc_base_binding_policy=none OMPI_MCA_mpi_yield_when_idle=1
mkdir job; cd job
cat >../model.c <<'M'
/* io SERVERS: the last SERVERS ranks are I/O servers, which are left out of Kedge's communicator. */
#include <mpi.h>
#include <kedge_mpi.h>
#include <stdio.h>
#include <stdlib.h>

#define MUST(call) do { if ((call) < 0) puts(kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1); } while (0)

int main(int argc, char **argv) {
  int rank, size;
  int64_t u = 0, one = 1;
  MPI_Comm model;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &size);
  int server = rank >= size - atoi(argv[1]);
  MPI_Comm_split(MPI_COMM_WORLD, server, rank, &model);
  if (!server) {
    kedge_t *k;
    kedge_info_t from;
    MUST(kedge_open_mpi(&k, "job", model));
    MUST(kedge_protect_same(k, "u", &u, "i8", 1, &one, KEDGE_ORDER_C));
    MUST(kedge_restore(k, &from));
    for (long step = from.step + 1; step <= 8; step++) {
      u += step;
      MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED));
    }
    kedge_close(k);
  }
  MPI_Bcast(&u, 1, MPI_INT64_T, 0, MPI_COMM_WORLD);
  if (rank == size - 1) fprintf(fopen("result.txt", "w"), "%ld\n", (long)u);
  MPI_Finalize();
}
M
build ../model.c job/model
servers=1
control && servers=0
timeout -k 10 200 "$K" rehearse --compare result.txt --resume-ranks 2 -- mpirun -n 3 ./model $servers >../log 2>&1; status=$?
cat ../log
[ $status = 0 ] && right "EXACT"
grep -q 'saved on 1 rank' ../log || no_setup "status $status"
wrong "status $status: $(grep PROVEN ../log)"
