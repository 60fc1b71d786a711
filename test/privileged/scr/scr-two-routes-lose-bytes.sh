#!/bin/bash
# In an SCR checkpoint, rank 0 routes the directory, and writes the header of the file "state" in it. Each rank then routes that file, and writes its own part. There is no fault.
# Wrong: the two routes lead to two staged files, and only one is kept. The checkpoint succeeds, but lacks the header, and each restart fails in SCR_Init.
# Right (promise 3): it reads all that was written, or the checkpoint is refused, as one that is an output too is. With CONTROL=1 rank 0 routes the file for the header.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <fcntl.h>
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int open_routed(const char *name, const char *below) {
  char path[2 * SCR_MAX_FILENAME];
  return SCR_Route_file(name, path) ? -1 : open(strcat(path, below), O_RDWR | O_CREAT, 0644);
}

static int put(int fd, const char *text, int at) { return pwrite(fd, text, 1, at) == 1 && !close(fd); }

int main(int argc, char **argv) {
  char text[SCR_MAX_FILENAME];
  int rank, have, ok = 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (SCR_Init() || SCR_Have_restart(&have, NULL)) return 3;
  if (have) {
    if (SCR_Start_restart(NULL) || SCR_Complete_restart(read(open_routed("step.1/state", ""), text, 3) == 3)) return 4;
    printf("read: %c%c%c\n", text[0] ?: '0', text[1] ?: '0', text[2] ?: '0');
  } else {
    if (SCR_Start_output("step.1", SCR_FLAG_CHECKPOINT)) return 5;
    if (rank == 0 && getenv("CONTROL")) ok = put(open_routed("step.1/state", ""), "H", 0);
    else if (rank == 0) ok = !SCR_Route_file("step.1", text) && !mkdir(text, 0755) && put(open_routed("step.1", "/state"), "H", 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!ok || !put(open_routed("step.1/state", ""), rank ? "b" : "a", 1 + rank)) return 6;
    if (SCR_Complete_output(1)) return puts("refused"), 7;
  }
  int failed = SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
job >../log || { grep -qx refused ../log && right "the checkpoint is refused"; no_setup "the first run: $(cat ../log)"; }
job >../log || { cat ../log; wrong "the checkpoint succeeded, but its restart fails, and its file has $(tr "\\0" 0 <step.1/state), and not Hab"; }
[ "$(grep read: ../log | sort -u)" = "read: Hab" ] && right "the restart reads what was written"
wrong "the model wrote Hab, and the restart has $(grep read: ../log | sort -u)"
