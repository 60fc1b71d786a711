#!/bin/bash
# An SCR job routes a directory in each of three datasets that are both checkpoints and outputs, and appends a row to a history file in it.
# Wrong: only a routed file begins as a copy of its own path. A routed directory begins empty, so each dataset replaces the history with its one row, and the job ends with 0.
# Right ("A checkpoint's files begin empty, unless it is an output too"): the file has all three rows. CONTROL=1 routes the file itself.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../history.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

#include "scr.h"

#define MUST(holds) (void)((holds) || MPI_Abort(MPI_COMM_WORLD, 3))

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME];
  FILE *file;
  MPI_Init(&argc, &argv);
  MUST(!SCR_Init());
  for (int day = 1; day <= 3; day++) {
    MUST(!SCR_Start_output(NULL, SCR_FLAG_OUTPUT | SCR_FLAG_CHECKPOINT) && !SCR_Route_file(getenv("CONTROL") ? "out/history" : "out", path));
    if (!getenv("CONTROL")) mkdir(path, 0777), strcat(path, "/history");
    MUST((file = fopen(path, "a")) && fprintf(file, "day%d\n", day) > 0 && !fclose(file) && !SCR_Complete_output(1));
  }
  MUST(!SCR_Finalize());
  return MPI_Finalize();
}
M
build ../history.c
cluster up --nodes 2 --racks 2 --plain-store
ranks 1 ../model || no_setup "the run"
[ "$(xargs <out/history)" = "day1 day2 day3" ] && right "the history has every row"
wrong "the history has only $(xargs <out/history), and day 1 is in $(grep -rl day1 . | wc -l) files of the prefix"
