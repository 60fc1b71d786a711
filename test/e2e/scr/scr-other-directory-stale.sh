#!/bin/bash
# With SCR's default settings, a program names its restart file by its full path. It saves "sum1" to "sum3" and crashes, and is started again from another working directory, which is the default prefix.
# Wrong: it is told that it restarts from "sum3", and is given the bytes of "sum1". Right (promise 3): those of "sum3", or an error. CONTROL=1 keeps the directory.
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
  if (SCR_Init() || SCR_Have_restart(&have, name)) return 3;
  if (have) {
    SCR_Start_restart(name);
    FILE *file = SCR_Route_file(argv[1], path) ? NULL : fopen(path, "r");
    if (SCR_Complete_restart(file && fscanf(file, "%d", &sum) == 1 && !fclose(file))) return puts("cannot restart"), 4;
    printf("restarted from %s with %d\n", name, sum);
  }
  for (int i = 0; i < 3; i++) {
    sprintf(name, "sum%d", ++sum);
    SCR_Start_output(name, SCR_FLAG_CHECKPOINT);
    FILE *file = SCR_Route_file(argv[1], path) ? NULL : fopen(path, "w");
    if (SCR_Complete_output(file && fprintf(file, "%d\n", sum) > 0 && !fclose(file))) return 6;
  }
  printf("sum %d\n", sum), fflush(stdout), MPI_Finalize(), _exit(0); /* a crash */
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
mkdir run other && cd run || exit 2
[ "$(ranks 1 ../model "$T/run/restart/state")" = "sum 3" ] || no_setup "the first run failed"
control || cd ../other || exit 2
ranks 1 ../model "$T/run/restart/state" >../log 2>&1; status=$?
cat ../log
grep -qx "sum 6" ../log && right "it went on from sum3"
grep -q "^restarted from sum3 with [^3]" ../log && wrong "status $status, with an older checkpoint's bytes under the name sum3"
grep -q 'cannot restart' ../log && right "it was refused"
no_setup "status $status"
