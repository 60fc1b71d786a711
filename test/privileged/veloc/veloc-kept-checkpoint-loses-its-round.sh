#!/bin/bash
# A VeloC program writes each version under two names, and restarts from the last that both have. It writes three versions, with the default --keep 2.
# The operator rolls back to the checkpoint before the newest, which is listed as "ice (with ocean 2)".
# Wrong: version 2 has been deleted, although that is the one which the names share there. The program cannot restart.
# Right (promise 8 keeps "the last version that all of a VeloC program's names had at each of those"): it starts at version 2.
# With CONTROL=1 the cluster keeps three checkpoints.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

int main(int argc, char **argv) {
  int rank, step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Mem_protect(0, &step, 1, sizeof step)) return 3;
  int ice = VELOC_Restart_test("ice", 0), ocean = VELOC_Restart_test("ocean", 0), both = ice < ocean ? ice : ocean;
  if (both > 0 && (VELOC_Restart("ice", both) || VELOC_Restart("ocean", both))) return 4;
  printf("rank %d starts at step %d\n", rank, step);
  while (step++ < 3) {
    for (int name = 0; name < 2; name++) {
      if (VELOC_Checkpoint(name ? "ocean" : "ice", step) || VELOC_Checkpoint_wait()) return 5;
      if (!rank && system("kedge drain --wait >/dev/null")) return 6; /* the store keeps up */
      MPI_Barrier(MPI_COMM_WORLD);
    }
  }
  return VELOC_Finalize(1) || MPI_Finalize();
}
C
build "$T/model.c"
keep=2; control && keep=3
cluster up --nodes 2 --racks 2 --keep $keep
job >../first || no_setup "the first run: $(cat ../first)"
on "$K" list
id=$(on "$K" list | awk '/ice \(with ocean 2\)/ { print $1 }')
[ -n "$id" ] || right "no checkpoint from the middle of the round is listed"
on "$K" rollback "$id" || no_setup "the rollback"
job >../second
[ "$(starts ../second)" = "2 2" ] && right "the program starts at version 2"
wrong "the program cannot restart: $(grep -m1 '^kedge' ../second)"
