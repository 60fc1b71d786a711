#!/bin/bash
# A VeloC model has two names. For "ocean", its I/O library writes the routed file, and an index beside it. Then it checkpoints "ice". There is no fault.
# Wrong: Kedge saves the index with "ocean", but the checkpoint of "ice" carries that version without it. The restart is offered the version, and lacks the index.
# Right (promise 3; veloc-scr.md: every checkpoint carries the latest version of every name): it has both files, or the save is refused. With CONTROL=1 "ice" comes first.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../model.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

static int use_files(const char *command) {
  char path[VELOC_MAX_NAME];
  return !VELOC_Route_file("ocean.dat", path) && !setenv("FILE", path, 1) && !system(command);
}

int main(int argc, char **argv) {
  int ice = 1;
  MPI_Init(&argc, &argv);
  if (VELOC_Init(MPI_COMM_WORLD, "") || VELOC_Mem_protect(0, &ice, 1, sizeof ice)) return 3;
  if (VELOC_Restart_test("ocean", 0) == 1) {
    if (VELOC_Restart_begin("ocean", 1) || VELOC_Restart_end(use_files("echo read: $(cat $FILE*)"))) return 4;
  } else {
    if (getenv("CONTROL") && VELOC_Checkpoint("ice", 1)) return 5;
    if (VELOC_Checkpoint_begin("ocean", 1) || VELOC_Checkpoint_end(use_files("echo data >$FILE && echo index >$FILE.index"))) return puts("refused"), 6;
    if (!getenv("CONTROL") && VELOC_Checkpoint("ice", 1)) return 5;
  }
  int failed = VELOC_Finalize(1);
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
cluster up --nodes 2 --racks 2 --plain-store
job >../log || { grep -qx refused ../log && right "the save is refused"; no_setup "the first run: $(cat ../log)"; }
job >../log || no_setup "the restart: $(cat ../log)"
[ "$(grep read: ../log | sort -u)" = "read: data index" ] && right "the restart has both files"
wrong "the version was reported durable with its data and its index, and the restart has $(grep read: ../log | sort -u)"
