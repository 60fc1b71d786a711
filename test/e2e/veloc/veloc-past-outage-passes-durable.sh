#!/bin/bash
# A VeloC model asks for its newest version, does its set-up, and restarts. If that fails, it tries the version before. Versions 3 and 4 are durable, and the nodes are new.
# The store is away for a while during the set-up, and is back before the restart.
# Wrong: the restart from 4 fails for that past outage, and Kedge rolls the job back to 3, behind the newest durable checkpoint, with no KEDGE_PAST_DURABLE.
# Right (promise 4; veloc-scr.md, "only with KEDGE_PAST_DURABLE=1"): it restarts from 4, or not at all. With CONTROL=1 the outage hits the restart itself.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

static int step, field[4 << 20];

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  if (VELOC_Init(MPI_COMM_WORLD, "")) return 3;
  int version = VELOC_Restart_test("ocean", 0);
  fclose(fopen("setting-up", "w"));
  while (access("set-up", F_OK)) usleep(50000);
  VELOC_Mem_protect(0, &step, 1, sizeof step), VELOC_Mem_protect(1, field, 1, sizeof field);
  while (version > 0 && VELOC_Restart("ocean", version)) {
    while (access("back", F_OK)) usleep(50000);
    if ((version = VELOC_Restart_test("ocean", version - 1)) <= 0) return 4;
  }
  printf("starts at step %d\n", step), fflush(stdout);
  while (step < atoi(argv[1])) {
    for (size_t i = 0; i < sizeof field / sizeof *field; i++) field[i] = step < 4 ? rand() : 0;
    if (++step >= 3 && (VELOC_Checkpoint("ocean", step) || VELOC_Checkpoint_wait())) return 5;
  }
  VELOC_Finalize(1);
  return MPI_Finalize();
}
C
build "$T/model.c"
job() { timeout -k 10 100 "$K" run --dir "$T/k" --spares 1 -- mpirun -n 1 ./model "$1" </dev/null; }
cluster up --nodes 2 --racks 2
touch set-up; job 3 && job 4 || no_setup "the first allocation"
cluster down; rm -r set-up setting-up k/node?
cluster up --nodes 2 --racks 2 --store-rate 4MB/s --restore-wait 2s
job 0 >log 2>&1 & job=$!
await test -e setting-up
has_failed() { op events --timeout 2s 2>/dev/null | grep -q restore-failed; }
! control || { touch set-up; sleep 1; }
cluster kill store; within 30 has_failed; cluster start store
await holds status "not j.get('store_error')"
touch set-up back
wait $job; status=$?
cat log; op list
! grep -q '^starts at step 3' log || wrong "the job went back to step 3, though 4 is durable and whole; the status is $status"
right "$(grep ^starts log)"
