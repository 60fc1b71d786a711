#!/bin/bash
# A VeloC model saves "ocean" with the step as its version, and now and then "stats", whose version counts the months. It runs in legs.
# Leg 1 ends with ocean 100. Leg 2 saves ocean 150 and stats 1. If it still runs, it is stopped as by its time limit. The tool then tries it again.
# Wrong: Kedge takes the last version, 1, for the job's step, and so leg 1 for taken back. It ends leg 2, refuses each later try with 2, and the campaign stops.
# Right (workflow.md, "The tool's next try of the same command then resumes inside the leg"): it finishes. With CONTROL=1 stats has the step as its version.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
cat >../model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

int main(int argc, char **argv) {
  int step = 0, months = 0;
  MPI_Init(&argc, &argv);
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Mem_protect(0, &step, 1, sizeof step) || VELOC_Mem_protect(1, &months, 1, sizeof months)) return 3;
  int version = VELOC_Restart_test("ocean", 0);
  if (version > 0 && VELOC_Restart("ocean", version)) return 4;
  while (step < atoi(argv[1])) {
    if (VELOC_Checkpoint("ocean", step += 50)) return 5;
    if (step != 150) continue;
    if (VELOC_Checkpoint("stats", getenv("CONTROL") && *getenv("CONTROL") ? step : ++months) || VELOC_Checkpoint_wait()) return 6;
    pause();
  }
  printf("reached step %d\n", step);
  return VELOC_Finalize(1) | MPI_Finalize();
}
C
build "$T/model.c"
leg() { run --leg "$1" --stop-wait 1s -- mpirun -n 1 ../model "$1"00 </dev/null; }
leg 1 || no_setup "leg 1"
"$K" run "${run_flags[@]}" --leg 2 --stop-wait 1s -- mpirun -n 1 ../model 200 </dev/null & job=$!
has_stats() { op list | grep -q 'stats.*durable' || [ ! -e "/proc/$job" ]; }
await has_stats
kill -USR1 $job 2>/dev/null
wait $job; first=$?
leg 2 >../log 2>&1; status=$?
cat ../log
[ $status = 0 ] && grep -q '^reached step 200' ../log || wrong "leg 2 gives $first, and its next try $status: $(tail -n 1 ../log)"
right "leg 2 resumed and finished"
