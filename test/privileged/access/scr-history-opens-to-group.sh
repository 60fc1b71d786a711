#!/bin/bash
# An SCR job appends to a history file in a dataset that is both a checkpoint and an output. The file is open to a project's group alone, and the user's umask is 027.
# Wrong: Kedge copies it with its mode and not its group, and puts the copy in its place. So all its rows are open to the user's primary group.
# Right (promise 10): nobody can read it who could not before. With CONTROL=1 the dataset is only an output.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../history.c <<'M'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "scr.h"

int main(int argc, char **argv) {
  char path[SCR_MAX_FILENAME];
  FILE *file;
  MPI_Init(&argc, &argv);
  if (SCR_Init() || SCR_Start_output("day1", SCR_FLAG_OUTPUT | (getenv("CONTROL") ? 0 : SCR_FLAG_CHECKPOINT)) || SCR_Route_file("history", path) ||
      !(file = fopen(path, "a")) || fputs("day 1\n", file) < 0 || fclose(file) || SCR_Complete_output(1) || SCR_Finalize())
    MPI_Abort(MPI_COMM_WORLD, 3);
  return MPI_Finalize();
}
M
build ../history.c
cluster up --nodes 2 --racks 2 --plain-store
is_exposed() { setpriv --reuid 61002 --regid "$(id -g)" --clear-groups grep -qs confidential history; }
umask 027
echo confidential >history
chgrp 61200 history && chmod 640 history && ! is_exposed || no_setup "open from the start"
ranks 1 ../model || no_setup "the run"
is_exposed || right "the file is still closed: $(stat -c '%a %g' history)"
wrong "another user reads the old rows; the file is $(stat -c '%a with the group %g' history)"
