#!/bin/bash
# A VeloC model with two names restarts both from the store in a new allocation, and goes on if a checkpoint fails. Before its first one, the store loses a file of that checkpoint.
# Wrong: every VELOC_Checkpoint of the launch fails, since it would first read the lost checkpoint again. The model has the job's only whole state, and none of it is saved.
# Right: the model saves on, as one does that has one name or calls Kedge itself. With CONTROL=1 it has one name.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

int main(int argc, char **argv) {
  const char *names[] = {"ocean", "ice"};
  int step = 0, count = getenv("CONTROL") && *getenv("CONTROL") ? 1 : 2;
  MPI_Init(&argc, &argv);
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Mem_protect(0, &step, 1, sizeof step)) return 3;
  int version = VELOC_Restart_test(names[count - 1], 0);
  for (int i = 0; i < count && version > 0; i++)
    if (VELOC_Restart(names[i], version)) return 4;
  if (step) fclose(fopen("computing", "w"));
  while (step && access("go", F_OK)) usleep(50000);
  while (step++ < atoi(argv[1]))
    for (int i = 0; i < count; i++)
      if (VELOC_Checkpoint(names[i], step)) printf("%s %d failed\n", names[i], step);
  VELOC_Finalize(1);
  return MPI_Finalize();
}
C
build "$T/model.c"
job() { timeout -k 10 100 "$K" run --dir "$T/k" --spares 1 -- mpirun -n 1 ./model "$1" </dev/null; }
cluster up --nodes 2 --racks 2 --plain-store --restore-wait 2s
job 1 || no_setup "the first allocation"
file=$(find k/store -name '*.bundle' | sort | tail -n 1)
cluster down; rm -r k/node?; cluster up --nodes 2 --racks 2 --plain-store --restore-wait 2s
job 4 >log 2>&1 & job=$!
await test -e computing
rm "$file"
op verify; [ -n "$(steps lost)" ] || no_setup "the checkpoint is not lost"
touch go
wait $job; status=$?
cat log
[ $status = 0 ] || wrong "the status is $status, and $(grep -cE '^(ocean|ice) . failed' log) of 6 checkpoints failed"
right "the job saved on"
