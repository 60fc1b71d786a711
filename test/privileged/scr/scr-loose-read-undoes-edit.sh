#!/bin/bash
# An SCR model reads its restart file back after a checkpoint, through the routine that routes it. It later crashes. The user edits the files, and runs it again.
# Wrong: the route counts as an output that the crash cut short, though nothing was written. Kedge puts its own copies back, and the restart lacks the edit.
# Right (veloc-scr.md): Kedge asks who changed the files, and then reads the edit. CONTROL=1 reads nothing back, and is not asked.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static int rank;

static FILE *open_restart(const char *mode) {
  char name[32], path[SCR_MAX_FILENAME];
  sprintf(name, "restart.%d", rank);
  return SCR_Route_file(name, path) ? NULL : fopen(path, mode);
}

static int dump(int step) {
  FILE *file = open_restart("w");
  return file && fprintf(file, "%d\n", step) > 0 && !fclose(file);
}

int main(int argc, char **argv) {
  int have, step;
  FILE *file;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (!have) {
    if (SCR_Start_output("step.10", SCR_FLAG_CHECKPOINT) || SCR_Complete_output(dump(10))) return 4;
    if (!getenv("CONTROL") && (!(file = open_restart("r")) || fscanf(file, "%d", &step) != 1)) return 4;
    MPI_Barrier(MPI_COMM_WORLD);
    raise(SIGKILL);
  }
  file = SCR_Start_restart(NULL) ? NULL : open_restart("r");
  if (SCR_Complete_restart(file && fscanf(file, "%d", &step) == 1)) return 5;
  printf("rank %d starts at step %d\n", rank, step);
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
job >../log
[ "$(cat restart.0 restart.1 | xargs)" = "10 10" ] || no_setup "the first run: $(cat ../log)"
echo 11 | tee restart.0 >restart.1
if control; then job; else is_asked || wrong "the restart did not ask: $(cat ../log)"; as_they_are job; fi >../said || wrong "the restart: $(cat ../said)"
mv ../said ../log
cat ../log
[ "$(starts ../log)" = "11 11" ] && right "both ranks read the edit"
wrong "the files were edited to 11, and the ranks read $(starts ../log)"
