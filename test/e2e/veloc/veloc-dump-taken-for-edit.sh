#!/bin/bash
# A VeloC model has one routine that writes its restart file. It routes the file for a checkpoint (step 10), and calls the routine with the plain name
# for a dump (step 15). Rank 1 is killed before its dump. Nobody edits anything, and the same `kedge run` launches the job again.
# Wrong: the job's own dump passes for the user's edit. VELOC_Restart_begin of version 10 gives rank 0 step 15 and rank 1 step 10, with status 0.
# Right (promise 3; veloc-scr.md, "unless the job has written that path since"): both get step 10, or a refusal. With CONTROL=1 the dump has another name.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1
cat >../model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <veloc.h>

static int save(const char *path, int step) {
  FILE *f = fopen(path, "w");
  return f && fprintf(f, "%d\n", step) > 0 && !fclose(f);
}

int main(int argc, char **argv) {
  char name[32], dump[32], path[VELOC_MAX_NAME];
  int rank, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", rank), sprintf(dump, "%s.%d", argv[1], rank);
  if (VELOC_Init(MPI_COMM_WORLD, "veloc.cfg")) return MPI_Finalize(), 3;
  int version = VELOC_Restart_test("ocean", 0);
  if (version > 0) {
    FILE *f = VELOC_Restart_begin("ocean", version) || VELOC_Route_file(name, path) ? NULL : fopen(path, "r");
    if (VELOC_Restart_end(f && fscanf(f, "%d", &step) == 1)) return 5;
    printf("rank %d starts at step %d\n", rank, step);
    return VELOC_Finalize(1) | MPI_Finalize();
  }
  if (VELOC_Checkpoint_begin("ocean", 10) || VELOC_Route_file(name, path) || VELOC_Checkpoint_end(save(path, 10)) || VELOC_Checkpoint_wait()) return 6;
  sleep(1); /* five steps */
  if (rank == 0 && !save(dump, 15)) return 7;
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) raise(SIGKILL);
  pause();
}
C
build "$T/model.c"
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
dump=restart; ! control || dump=dump
run -- mpirun -n 2 ../model $dump >../log 2>&1; status=$?
cat ../log
[ -e $dump.0 ] || no_setup "the first launch made no dump"
steps=$(sort ../log | sed -n 's/^rank . starts at step //p' | xargs)
[ -n "$steps" ] || right "the restart is refused"
[ "$steps" = "10 10" ] || wrong "the status is $status, and the ranks restart version 10 from the steps $steps"
right "both ranks restart from step 10"
