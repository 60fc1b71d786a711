#!/bin/bash
# A coupled SCR program runs its second rank in the subdirectory "ice", as with `mpirun -wdir`. Each rank routes "restart" in its own
# directory, where its input of step 0 lies. All settings are the defaults, and there is no fault.
# Wrong: each rank takes its own directory for SCR_PREFIX, so the two files count as one shared file, and the ice's is deleted unsaved.
# The checkpoint is durable, and the next run restarts with the ocean at step 10 and the ice at step 0.
# Right: both ranks read step 10, or the checkpoint fails. CONTROL=1 sets SCR_PREFIX to the job's directory.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../coupled.c <<'M'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <unistd.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  int rank, found, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(rank && chdir("ice"));
  if (SCR_Init()) return puts("the checkpoint failed"), MPI_Finalize();
  MUST(SCR_Have_restart(&found, name));
  MUST(found ? SCR_Start_restart(name) : SCR_Start_output("step10", SCR_FLAG_CHECKPOINT));
  MUST(SCR_Route_file("restart", path));
  FILE *file = fopen(path, found ? "r" : "w");
  if (found) {
    MUST(SCR_Complete_restart(fscanf(file, "%d", &step) == 1 && !fclose(file)));
    printf("rank %d starts at step %d\n", rank, step);
  } else if (SCR_Complete_output(fputs("10\n", file) >= 0 && !fclose(file))) {
    puts("the checkpoint failed");
  }
  SCR_Finalize();
  return MPI_Finalize();
}
M
build ../coupled.c
cluster up --nodes 2 --racks 2 --plain-store
mkdir ice; echo 0 | tee restart >ice/restart
! control || export SCR_PREFIX=$PWD
job >../first || no_setup "the first run: $(cat ../first)"
cat ../first
grep -q 'the checkpoint failed' ../first && right "the checkpoint fails"
[ "$(kept state)" = durable ] || no_setup "no durable checkpoint"
job | tee ../second
[ "$(starts ../second)" = "10 10" ] && right "both ranks read step 10"
wrong "step 10 is durable, and the ranks restart at steps: $(starts ../second)"
