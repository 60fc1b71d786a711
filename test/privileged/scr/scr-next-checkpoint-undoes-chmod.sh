#!/bin/bash
# An SCR program always writes its checkpoint to the file "state". Its owner closes that to others with `chmod 600`, and the job goes on.
# Wrong: the next checkpoint takes its place with mode 644, so every user can read it. To write over the file would have kept its mode.
# Right (promise 10): nobody can read it who could not before. CONTROL=1 leaves the second run out.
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
  int have;
  FILE *f;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Have_restart(&have, NULL) || (have && (SCR_Start_restart(NULL) || SCR_Complete_restart(1)))) return 3;
  if (SCR_Start_output(argv[1], SCR_FLAG_CHECKPOINT) || SCR_Route_file("state", path) || !(f = fopen(path, "w"))) return 4;
  int failed = SCR_Complete_output(fprintf(f, "state of %s\n", argv[1]) > 0 && !fclose(f)) || SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
run --ranks 1 -- ../model step.1 || no_setup "the first run: $(cat "$T/log")"
mine "chmod 600 state"
control || run --ranks 1 -- ../model step.2 || no_setup "the second run: $(cat "$T/log")"
open=$(exposed "state of step")
[ -z "$open" ] && right "no other user can read the checkpoint"
wrong "another user can read $open"
