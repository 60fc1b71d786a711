#!/bin/bash
# A VeloC model routes a file for "ocean" and one for "ice". The user edits the ocean's file of version 10, and the next run reads that edit and says so.
# It saves ocean 11, and dies before ice 11. The relaunch goes back to version 10, which both names have.
# Wrong: it gets the file WITHOUT the edit, with no word, and ends with 0. The edited file has been replaced, and no copy of it is left.
# Right (veloc-scr.md, "The restart then reads your file and says so"): the job goes on with the edit. With CONTROL=1 it dies after ice 11.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
cat >../model.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <veloc.h>

static const char *names[] = {"ocean", "ice"};

int main(int argc, char **argv) {
  char path[VELOC_MAX_NAME];
  int viscosity[] = {1, 1}, step;
  MPI_Init(&argc, &argv);
  if (VELOC_Init(MPI_COMM_WORLD, "veloc.cfg")) return 3;
  int ocean = VELOC_Restart_test("ocean", 0), ice = VELOC_Restart_test("ice", 0), version = ocean < ice ? ocean : ice;
  for (int i = 0; i < 2 && version > 0; i++) {
    FILE *f = VELOC_Restart_begin(names[i], version) || VELOC_Route_file(names[i], path) ? NULL : fopen(path, "r");
    if (VELOC_Restart_end(f && fscanf(f, "step %d viscosity %d", &step, &viscosity[i]) == 2)) return 4;
  }
  for (step = version > 0 ? version + 1 : 10; step <= atoi(argv[1]); step++)
    for (int i = 0; i < 2; i++) {
      FILE *f = VELOC_Checkpoint_begin(names[i], step) || VELOC_Route_file(names[i], path) ? NULL : fopen(path, "w");
      if (VELOC_Checkpoint_end(f && fprintf(f, "step %d viscosity %d\n", step, viscosity[i]) > 0 && !fclose(f)) || VELOC_Checkpoint_wait()) return 5;
      if (argc > 2 && !strcmp(argv[2], names[i]) && !unlink("fault")) raise(SIGKILL);
    }
  printf("finished with viscosity %d\n", viscosity[0]);
  return VELOC_Finalize(1) | MPI_Finalize();
}
C
build "$T/model.c"
echo "persistent = $T/persistent" >veloc.cfg
run -- mpirun -n 1 ../model 10 </dev/null || no_setup "the first run"
await sh -c 'echo "step 10 viscosity 5 # edited" >ocean; sleep 0.1; touch ocean fault'
after=ocean; ! control || after=ice
run -- mpirun -n 1 ../model 12 $after >../log 2>&1 </dev/null; status=$?
cat ../log
grep -q 'so the restart reads it' ../log && [ ! -e fault ] || no_setup "the edit was not read, or no rank died"
[ $status = 0 ] || wrong "the job fails"
grep -q '^finished with viscosity 5' ../log || wrong "status 0, $(grep ^finished ../log) and not the edit's 5; copies of the edit: $(grep -rl edited . "$T/persistent" | wc -l)"
right "the job went on with the edit"
