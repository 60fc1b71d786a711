#!/bin/bash
# An SCR program runs under `kedge run --output`, with the SCR_CACHE_BYPASS=0 that the manual advises. It saves every fifth of 13 steps. There is no fault.
# Wrong: SCR_Finalize restores the last checkpoint to copy it to its own paths, and that drops rows 11 to 13 from the output. The job exits with 0.
# Right: the output has each row once. CONTROL=1 leaves SCR_CACHE_BYPASS unset.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >diarist.c <<'M'
#include <mpi.h>
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

#define MUST(call) if ((call) != SCR_SUCCESS) exit(3)

int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], path[SCR_MAX_FILENAME];
  int found;
  MPI_Init(&argc, &argv);
  FILE *out = fopen("rows", "w");
  MUST(SCR_Init());
  MUST(SCR_Have_restart(&found, name) || found);
  for (int step = 1; step <= 13; step++) {
    fprintf(out, "%d\n", step);
    if (step % 5) continue;
    snprintf(name, sizeof name, "state.%d", step);
    MUST(SCR_Start_output(name, SCR_FLAG_CHECKPOINT));
    MUST(SCR_Route_file(name, path));
    FILE *state = fopen(path, "w");
    MUST(SCR_Complete_output(fprintf(state, "%d\n", step) > 0 && !fclose(state)));
  }
  MUST(fclose(out));
  MUST(SCR_Finalize());
  return MPI_Finalize();
}
M
build ./diarist.c
cluster up --nodes 2 --racks 2
mkdir job; cd job || no_setup "no directory"
control || export SCR_CACHE_BYPASS=0
timeout -k 5 100 "$K" run --dir "$T/k" --ranks 1 --output rows -- mpirun -n 1 ../model; status=$?
for file in rows*; do echo "$file: $(xargs <"$file")"; done
[ "$status $(xargs <rows)" = "0 $(seq 13 | xargs)" ] && right "each row is there once"
[ $status != 0 ] && [ ! "$(steps durable)$(steps saved)" ] && right "refused"
wrong "status $status, and the output has: $(xargs <rows)"
