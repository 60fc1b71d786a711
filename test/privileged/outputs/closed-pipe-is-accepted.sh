#!/bin/bash
# A C model pipes each row through a gzip that it closes before the checkpoint, and keeps another pipe open to a viewer. It also has a table of
# --output open, and writes its header at step 1. The job runs to step 3, and is extended to step 6.
# Wrong: a checkpoint is refused for a pipe that holds no rows, or the header comes twice.
# Right: both outputs are those of an unbroken run. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  char path[4096], command[4200];
  kedge_t *k;
  kedge_info_t from;
  FILE *table = fopen("table.txt", "ae");
  if (argc < 2 || kedge_open(&k, NULL) || kedge_output_path(k, "energy.gz", path, sizeof path) || kedge_restore(k, &from) < 0) return 3;
  if (ftell(table) != (from.step ? 5 + 2 * from.step : 0)) return 5;
  sprintf(command, "cat - %s >/dev/null", path);
  FILE *viewer = popen(command, "w");
  sprintf(command, "gzip >>%s", path);
  for (int step = from.step + 1; step <= atoi(argv[1]); step++) {
    FILE *rows = popen(command, "w");
    fprintf(rows, "%d\n", step), pclose(rows);
    fprintf(table, "%s%d\n", step > 1 ? "" : "step\n", step);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return puts(kedge_error(k)), 4;
  }
  return pclose(viewer) || kedge_close(k);
}
C
build "$T/model.c"
run_flags+=(--ranks 1 --max-failures 1 --output table.txt)
{ control || run -- ../model 3; } && run -- ../model 6 || wrong "the job failed"
rows="$(zcat energy.gz | xargs), $(xargs <table.txt)"
[ "$rows" = "1 2 3 4 5 6, step 1 2 3 4 5 6" ] || wrong "the outputs have $rows"
right "each row is there once"
