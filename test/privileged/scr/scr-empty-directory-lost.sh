#!/bin/bash
# With the SCR_CACHE_BYPASS=0 that the manual advises, a routed directory has a file, and a subdirectory that is empty at this step.
# Wrong: the restart gets the directory without that subdirectory, so a program that lists it cannot read its durable checkpoint.
# Right (promise 3): the directory comes back as it was written. CONTROL=1 leaves SCR_CACHE_BYPASS unset.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../lister.c <<'M'
#include <dirent.h>
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <sys/stat.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  char own[32], name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME], bergs[2048], state[2048];
  int rank, found;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(own, "restart.%d", rank);
  MUST(SCR_Init() || SCR_Have_restart(&found, name));
  MUST(found ? SCR_Start_restart(name) : SCR_Start_output("step1", SCR_FLAG_CHECKPOINT));
  MUST(SCR_Route_file(own, path));
  sprintf(bergs, "%s/icebergs", path), sprintf(state, "%s/state", path);
  if (!found) {
    MUST(mkdir(path, 0700) || mkdir(bergs, 0700));
    FILE *file = fopen(state, "w");
    MUST(SCR_Complete_output(fputs("1\n", file) >= 0 && !fclose(file)));
  } else if (!SCR_Complete_restart(fopen(state, "r") && opendir(bergs))) {
    printf("rank %d starts at step 1\n", rank);
  }
  MUST(SCR_Finalize());
  return MPI_Finalize();
}
M
build ../lister.c
cluster up --nodes 2 --racks 2 --plain-store
control || export SCR_CACHE_BYPASS=0
job || no_setup "the first run"
job | tee ../second
[ "$(starts ../second)" = "1 1" ] && right "the directory comes back whole"
wrong "the restored directory lacks its empty subdirectory, and the job cannot restart"
