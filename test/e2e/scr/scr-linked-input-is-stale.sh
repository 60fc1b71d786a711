#!/bin/bash
# With SCR's default settings, a program writes RESTART/state and reads INPUT/state, which its user has linked to the first. It adds 1 to a sum three times a run, and checkpoints each time.
# A run's later checkpoints go only to Kedge, so after a crash RESTART/state is of the first. The restart routes INPUT/state, which Kedge takes for an input.
# Wrong: it is told that it restarts from "sum3", is given the bytes of "sum1", and ends with 0 and a wrong result. Right (promise 3, veloc-scr.md: "not a file of another checkpoint"): sum 6, or an error.
# FORM=dir links the directory and not the file. CONTROL=1 reads RESTART/state.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  int have, sum = 0;
  MPI_Init(&argc, &argv);
  if (SCR_Init()) return 3;
  for (;;) { /* the loop of SCR's manual */
    if (SCR_Have_restart(&have, name)) return 3;
    if (!have) break;
    SCR_Start_restart(name);
    FILE *file = SCR_Route_file(argv[1], path) ? NULL : fopen(path, "r");
    if (SCR_Complete_restart(file && fscanf(file, "%d", &sum) == 1 && !fclose(file))) continue;
    printf("restarted from %s with %d\n", name, sum);
    break;
  }
  for (int i = 0; i < 3; i++) {
    sprintf(name, "sum%d", ++sum);
    SCR_Start_output(name, SCR_FLAG_CHECKPOINT);
    FILE *file = SCR_Route_file("RESTART/state", path) ? NULL : fopen(path, "w");
    if (SCR_Complete_output(file && fprintf(file, "%d\n", sum) > 0 && !fclose(file))) return 6;
  }
  printf("sum %d\n", sum), fflush(stdout);
  if (argc > 2) MPI_Finalize(), _exit(0); /* a crash */
  return SCR_Finalize() | MPI_Finalize();
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
mkdir -p run/RESTART && cd run || exit 2
if [ "$FORM" = dir ]; then ln -s RESTART INPUT; else mkdir INPUT && ln -s ../RESTART/state INPUT/state; fi
from=INPUT/state; control && from=RESTART/state
[ "$(ranks 1 ../model $from crash)" = "sum 3" ] || no_setup "the first run failed"
ranks 1 ../model $from >../log 2>&1; status=$?
cat ../log
grep -qx "sum 6" ../log && right "it went on from sum3"
grep -q "^restarted from sum3 with [^3]" ../log && wrong "status $status, with an older checkpoint's bytes under the name sum3"
grep -q '^kedge' ../log && [ $status != 0 ] && right "it was refused"
no_setup "status $status"
