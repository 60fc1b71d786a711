#!/bin/bash
# Two VeloC jobs, with stores, names and files of their own, have one `persistent` directory. The ocean's run has ended cleanly. Its user edits its restart file
# while the other job runs, and then runs the ocean again.
# Wrong: the other job's run counts as the ocean's, so the restart reads Kedge's copy and not the edit, with status 0.
# Right (veloc-scr.md, "After the program finalized the library or MPI, and exited: it reads your file"). With CONTROL=1 the edit comes after the other's end.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_rmaps_base_oversubscribe=1 KEDGE_VELOC_ADOPT=none
cat >../model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>
int main(int argc, char **argv) {
  char name[32], path[VELOC_MAX_NAME];
  int value;
  MPI_Init(&argc, &argv);
  sprintf(name, "%s.restart", argv[1]);
  if (VELOC_Init(MPI_COMM_WORLD, "veloc.cfg")) return MPI_Finalize(), 3;
  int version = VELOC_Restart_test(argv[1], 0);
  if (version > 0) {
    FILE *f = VELOC_Restart_begin(argv[1], version) || VELOC_Route_file(name, path) ? NULL : fopen(path, "r");
    if (VELOC_Restart_end(f && fscanf(f, "%d", &value) == 1)) return 5;
    printf("%s starts with %d\n", argv[1], value);
  } else {
    FILE *f = VELOC_Checkpoint_begin(argv[1], 10) || VELOC_Route_file(name, path) ? NULL : fopen(path, "w");
    if (VELOC_Checkpoint_end(f && fputs("10\n", f) >= 0 && !fclose(f)) || VELOC_Checkpoint_wait()) return 6;
  }
  if (argc > 2 && system(argv[2])) return 7;
  return VELOC_Finalize(1) | MPI_Finalize();
}
C
build "$T/model.c"
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
run -- mpirun -n 1 ../model ocean || no_setup "the first run"
new_store "$T/other.store"
run --store "$T/other.store" -- mpirun -n 1 ../model land 'touch ../running; until [ -e ../go ]; do sleep 0.05; done' </dev/null & other=$!
await test -e ../running
control || echo 99 >ocean.restart
touch ../go; wait $other || no_setup "the other job"
! control || echo 99 >ocean.restart
run -- mpirun -n 1 ../model ocean >../log 2>&1; status=$?
cat ../log
grep -q '^ocean starts with 99' ../log || wrong "status $status, and the edit is dropped: $(grep '^ocean starts' ../log)"
right "the restart reads the edit"
