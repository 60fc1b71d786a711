#!/bin/bash
# An SCR job appends to a history file in a dataset that is both a checkpoint and an output. That name is the user's link into a
# directory of mode 700, where the file has the rows of earlier years. There is no fault.
# Wrong: Kedge puts a copy of the whole file in the link's place, with mode 644. Every user can read the earlier rows, and the real file gets no new ones.
# Right (promise 10): nobody can read them who could not before. With CONTROL=1 the dataset is only an output.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
export OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME];
  FILE *f;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Start_output("year.2", SCR_FLAG_OUTPUT | (getenv("CONTROL") ? 0 : SCR_FLAG_CHECKPOINT))) return 3;
  if (SCR_Route_file("history", path) || !(f = fopen(path, "a"))) return 4;
  int failed = SCR_Complete_output(fputs("year 2\n", f) >= 0 && !fclose(f)) || SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
mine "mkdir -m 700 results; echo private year 1 >results/history; ln -s results/history history"
run --ranks 1 -- ../model && [ "$(wc -l <history)" -ge 1 ] && grep -q 'year 2' history || no_setup "the job: $(cat "$T/log")"
open=$(exposed "private year")
[ -z "$open" ] && right "no other user can read the earlier rows"
wrong "another user can read $open, and results/history has: $(xargs <results/history)"
