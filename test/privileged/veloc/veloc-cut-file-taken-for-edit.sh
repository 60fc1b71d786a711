#!/bin/bash
# A VeloC job routes a file, and its checkpoint becomes durable. The copy at the original path then loses its end, first with its time kept, and then with a new one.
# Wrong: the restart takes the damage for the user's edit, and reads the stump, though Kedge has the whole file.
# Right (promise 3): the restart reads what was saved. CONTROL=1 leaves the file whole.
. "$(dirname "$0")/../../lib/lib.sh" connector
cat >../routed.c <<'M'
#include <stdio.h>

#include "veloc.h"

#define MUST(holds) (void)((holds) || MPI_Abort(MPI_COMM_WORLD, 3))

int main(int argc, char **argv) {
  char path[VELOC_MAX_NAME], text[32];
  FILE *file;
  MPI_Init(&argc, &argv);
  MUST(!VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  if (argc > 1)
    MUST(!VELOC_Checkpoint_begin("model", 1) && !VELOC_Route_file("state", path) && (file = fopen(path, "w")) && fputs(argv[1], file) >= 0 &&
         !fclose(file) && !VELOC_Checkpoint_end(1));
  else
    MUST(!VELOC_Restart_begin("model", 1) && !VELOC_Route_file("state", path) && (file = fopen(path, "r")) && fscanf(file, "%31s", text) == 1 &&
         !fclose(file) && !VELOC_Restart_end(1) && puts(text) >= 0);
  MUST(!VELOC_Finalize(1));
  return MPI_Finalize();
}
M
build ../routed.c
cluster up --nodes 2 --racks 2 --plain-store
echo "persistent = $PWD/persistent" >veloc.cfg
ranks 1 ../model 123456 && touch -r state ../time || no_setup "the first run"
control || truncate -s 3 state
for time in "-r ../time" "-d tomorrow"; do
  touch $time state
  got=$(ranks 1 ../model)
  [ "$got" = 123456 ] || wrong "the job saved 123456, and after touch $time the restart read: $got"
done
right "the restart read what was saved"
