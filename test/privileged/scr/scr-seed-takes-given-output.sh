#!/bin/bash
# An SCR dataset is both a checkpoint and an output, and routes the directory results/. The model also keeps its log there, which it opens
# as it starts, and which is named to `kedge run --output`. The job runs to step 3, and is then extended to step 6. There is no fault.
# Wrong: the checkpoint holds the log and the files that Kedge keeps for it. The restart moves the new launch's log and its own file away,
# and puts those of the last run back. Every launch fails, and the job gives up with 70.
# Right (promises 4 and 15): the job resumes, and the log has each step once. With CONTROL=1 the log lies outside that directory.
. "$(dirname "$0")/../../lib/lib.sh" run
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1 OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME + 8];
  int have, step = 0;
  FILE *f, *log = fopen(argv[2], "a");
  MPI_Init(&argc, &argv);
  if (!log || SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (have) {
    if (SCR_Start_restart(NULL) || SCR_Route_file("results", path) || !(f = fopen(strcat(path, "/state"), "r"))) return 4;
    if (SCR_Complete_restart(fscanf(f, "%d", &step) == 1 && !fclose(f))) return 5;
  }
  while (step < atoi(argv[1])) {
    fprintf(log, "%d\n", ++step), fflush(log);
    sprintf(path, "step.%d", step);
    if (SCR_Start_output(path, SCR_FLAG_CHECKPOINT | SCR_FLAG_OUTPUT) || SCR_Route_file("results", path)) return 6;
    mkdir(path, 0777);
    if (!(f = fopen(strcat(path, "/state"), "w")) || SCR_Complete_output(fprintf(f, "%d\n", step) > 0 && !fclose(f))) return 7;
  }
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
mkdir results
log=results/log; control && log=log
job() { run --ranks 1 --max-failures 2 --output $log -- ../model "$1" $log; }
job 3 && cmp $log <(seq 3) || no_setup "the first run"
job 6; status=$?
grep -r . . --exclude='.kedge-placed*'
[ $status != 124 ] || no_setup "timed out"
[ $status = 0 ] && cmp -s $log <(seq 6) && right "the log has each step once"
wrong "status $status, and the log has the steps: $(xargs <$log)"
