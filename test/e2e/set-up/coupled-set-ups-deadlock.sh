#!/bin/bash
# Each rank of a coupled model makes one remembered set-up. The ice begins its own once the ocean has sent it the coast, after the ocean's.
# That runs well from cold. Rank 0 then crashes once. KEDGE_REQUIRED_TIMEOUT is 15 s here, in place of 10 minutes.
# Wrong: only a relaunch makes the call a barrier, so the ocean waits for the ice and the ice for the ocean, until the timeout fails the launch.
# Right (set-up.md; "Either all ranks recall their results, or all compute them"): the second launch resumes. With CONTROL=1 the coast is sent first.
# Takes about 15 s
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <kedge_mpi.h>
#include <stdlib.h>
#include <unistd.h>
static kedge_t *k;
static int rank;
static void check(int code) { if (code < 0) printf("launch %s failed: %s\n", getenv("KEDGE_LAUNCH"), kedge_error(k)), exit(1); }
static long set_up(long from) {
  long mesh = 0;
  int code;
  while (kedge_setting_up(k, "mesh", 0, &code)) {
    if (!kedge_is_loading(k)) mesh = from + 1;
    kedge_fields(k, &(kedge_field_t){"mesh", &mesh, "i8", .order = KEDGE_ORDER_C}, 1);
  }
  return check(code), mesh;
}
int main(void) {
  static long coast, state;
  int first = getenv("CONTROL") && *getenv("CONTROL");
  kedge_info_t from;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), setvbuf(stdout, NULL, _IOLBF, 0);
  check(kedge_open_mpi(&k, NULL, MPI_COMM_WORLD));
  if (rank == 0 && !first) coast = set_up(0);
  MPI_Bcast(&coast, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  if (rank == 1 || first) set_up(coast);
  check(kedge_protect(k, "state", &state, sizeof state)), check(kedge_restore(k, &from));
  if (!rank) printf("launch %s resumes from step %ld\n", getenv("KEDGE_LAUNCH"), (long)from.step);
  check(kedge_checkpoint(k, ++state, KEDGE_REQUIRED)), check(kedge_wait(k, KEDGE_SAVED, -1, NULL));
  MPI_Barrier(MPI_COMM_WORLD);
  if (!from.step && !rank) _exit(3);
  MPI_Barrier(MPI_COMM_WORLD);
  kedge_close(k);
  return MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2
KEDGE_REQUIRED_TIMEOUT=15 timeout 110 "$K" run --dir "$T/k" -- mpirun -n 2 "$T/model" >log 2>&1
status=$?
grep -q '^launch 1 resumes from step 0' log || no_setup "$(cat log)"
cat log
grep -q '^launch 2 resumes from step 1' log || wrong "$(grep -c '^launch . failed' log) launches stood until the timeout, and the status is $status; $(grep -m1 '^launch . failed' log)"
right "the second launch resumed"
