#!/bin/bash
# An SCR program always writes its checkpoint to the file "state", and gives it a mode from its input. That is changed from 600 to 644, so that others can read it.
# Wrong: the new file gets the old one's mode, and the program's own chmod is undone at every checkpoint.
# Right: the file has the mode that the program gave it, as in release 0.5.0. With CONTROL=1 both runs give it 644.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
export OMPI_MCA_ess_singleton_isolated=1 OMPI_MCA_btl=self
cat >../model.c <<'C'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME];
  int have;
  FILE *f;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Have_restart(&have, NULL) || (have && (SCR_Start_restart(NULL) || SCR_Complete_restart(1)))) return 3;
  if (SCR_Start_output(argv[1], SCR_FLAG_CHECKPOINT) || SCR_Route_file("state", path) || !(f = fopen(path, "w"))) return 4;
  int failed = SCR_Complete_output(fprintf(f, "state of %s\n", argv[1]) > 0 && !fclose(f) && !chmod(path, strtol(argv[2], 0, 8))) || SCR_Finalize();
  MPI_Finalize();
  return failed;
}
C
build "$T/model.c"
run --ranks 1 -- ../model step.1 "$(control && echo 644 || echo 600)" || no_setup "the first run: $(cat "$T/log")"
run --ranks 1 -- ../model step.2 644 || no_setup "the second run: $(cat "$T/log")"
[ "$(stat -Lc %a state)" = 644 ] || wrong "the program gave its file mode 644, and it has $(stat -Lc %a state)"
right "it has the mode that the program gave it"
