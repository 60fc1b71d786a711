#!/bin/bash
# Each output of an SCR program routes "grid", and writes it only if it is missing. It is there from before the job. The program deletes its first output.
# Wrong: SCR_Delete removes "grid", which this run never wrote, and which its second output has too.
# Right (promise 8): the file stays. CONTROL=1 does not route it.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../plotter.c <<'M'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <unistd.h>

#define MUST(call) if (call) MPI_Abort(MPI_COMM_WORLD, 3)

static void write_if_missing(const char *name) {
  char path[SCR_MAX_FILENAME];
  MUST(SCR_Route_file(name, path));
  if (access(path, F_OK)) MUST(fclose(fopen(path, "w")));
}

int main(int argc, char **argv) {
  char name[32];
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(SCR_Init());
  for (int step = 1; step <= 2; step++) {
    sprintf(name, "plot%d", step);
    MUST(SCR_Start_output(name, SCR_FLAG_OUTPUT));
    if (!rank) write_if_missing(name);
    if (!rank && argc == 1) write_if_missing("grid");
    MUST(SCR_Complete_output(1));
  }
  MUST(SCR_Delete("plot1") || SCR_Finalize());
  return MPI_Finalize();
}
M
build ../plotter.c
cluster up --nodes 2 --racks 2 --plain-store
echo bathymetry >grid
job ${CONTROL:+control} || no_setup "the run"
[ ! -e plot1 ] || no_setup "the output is not deleted"
grep -qsx bathymetry grid && right "the grid stays"
wrong "SCR_Delete has removed the grid, which the run never wrote"
