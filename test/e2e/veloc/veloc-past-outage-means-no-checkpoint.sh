#!/bin/bash
# A VeloC model calls VELOC_Init, does its set-up, and then asks VELOC_Restart_test, as VeloC's own examples do. Version 3 is durable, and the nodes are new.
# The store is away for a while during the set-up, and is back before the model asks.
# Wrong: VELOC_Restart_test answers that there is no version, so the model begins again at step 0, and no checkpoint of that launch is saved.
# Right (promise 4, "a restore never answers 'no checkpoint yet'"): it restarts from version 3. With CONTROL=1 the store stays up.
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
  fclose(fopen("setting-up", "w"));
  while (access("set-up", F_OK)) usleep(50000);
  VELOC_Mem_protect(0, &step, 1, sizeof step), VELOC_Mem_protect(1, field, 1, sizeof field);
  int version = VELOC_Restart_test("ocean", 0);
  if (version > 0 && VELOC_Restart("ocean", version)) return 4;
  printf("starts at step %d\n", step), fflush(stdout);
  while (step < atoi(argv[1])) {
    for (size_t i = 0; i < sizeof field / sizeof *field; i++) field[i] = step < 3 ? rand() : 0;
    if (++step >= 3 && VELOC_Checkpoint("ocean", step)) printf("version %d failed\n", step);
  }
  VELOC_Finalize(1);
  return MPI_Finalize();
}
C
build "$T/model.c"
job() { timeout -k 10 100 "$K" run --dir "$T/k" --spares 1 -- mpirun -n 1 ./model "$1" </dev/null; }
cluster up --nodes 2 --racks 2
touch set-up; job 3 || no_setup "the first allocation"
cluster down; rm -r set-up setting-up k/node?
cluster up --nodes 2 --racks 2 --store-rate 4MB/s --restore-wait 2s
job 6 >log 2>&1 & job=$!
await test -e setting-up
has_failed() { op events --timeout 2s 2>/dev/null | grep -q restore-failed; }
control || { cluster kill store; within 30 has_failed; cluster start store; await holds status "not j.get('store_error')"; }
touch set-up
wait $job; status=$?
cat log
! grep -q '^starts at step 0' log || wrong "the model was told that it has no checkpoint, $(grep -c "^version . failed" log) checkpoints failed, and the status is $status"
grep -q '^starts at step 3' log && [ $status = 0 ] || wrong "the status is $status"
right "$(grep ^starts log)"
