#!/bin/bash
# After a checkpoint, an SCR model dumps outside any dataset through a filter, as in popen("gzip >FILE.tmp && mv FILE.tmp FILE"). Rank 0 is killed
# before rank 1 has begun. Its filter then sees the end of its input, and finishes a moment later.
# Wrong: the dump passes for the user's edit, and the ranks restart from the steps 15 and 10.
# Right (promise 3): Kedge asks who changed the files, and once they are moved away, both restart from step 10. With CONTROL=1 the filter ends before the kill.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static char name[32], path[SCR_MAX_FILENAME], file[2 * SCR_MAX_FILENAME];

static FILE *routed(const char *mode) {
  if (SCR_Route_file(name, path)) exit(4);
  sprintf(file, "%s", path);
  return fopen(file, mode);
}

static int save(int step) {
  FILE *f = routed("w");
  return f && fprintf(f, "%d\n", step) > 0 && !fclose(f);
}

int main(int argc, char **argv) {
  int rank, have, step;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  sprintf(name, "restart.%d", rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return MPI_Finalize(), 3;
  if (have) {
    FILE *f = SCR_Start_restart(NULL) ? NULL : routed("r");
    if (SCR_Complete_restart(f && fscanf(f, "%d", &step) == 1)) return 5;
    printf("rank %d starts at step %d\n", rank, step);
    return SCR_Finalize() | MPI_Finalize();
  }
  if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Complete_output(save(10))) return 6;
  if (rank > 0) pause();
  if (SCR_Route_file(name, path)) return 7;
  sprintf(file, "sh ../filter %s", path);
  FILE *filter = popen(file, "w");
  fputs("15\n", filter), fflush(filter);
  if (getenv("CONTROL")) pclose(filter);
  raise(SIGKILL);
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
echo 'cat >$1.tmp && sleep 0.2 && mv $1.tmp $1' >../filter # the sleep stands for its work
job >../log
await grep -qx 15 restart.0
is_asked && mv restart.* .. || wrong "the restart did not ask: $(cat ../log)"
job >../log || wrong "the restart fails: $(cat ../log)"
[ "$(starts ../log)" = "10 10" ] && right "both ranks restart from step 10"
wrong "the ranks restart from the steps $(starts ../log): $(cat ../log)"
