#!/bin/bash
# A C model has a table of --output open, and writes its header if ftell gives 0. The job runs to step 3, and is extended to step 6.
# Wrong: the header comes twice. Right: the table of an unbroken run. CONTROL=1 leaves the first run out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  FILE *table = fopen("table.txt", "ae");
  if (argc < 2 || kedge_open(&k, NULL) || kedge_restore(k, &from) < 0) return 3;
  if (ftell(table) != (from.step ? 5 + 2 * from.step : 0)) return 5;
  for (int step = from.step + 1; step <= atoi(argv[1]); step++) {
    fprintf(table, "%s%d\n", ftell(table) ? "" : "step\n", step);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return puts(kedge_error(k)), 4;
  }
  return kedge_close(k);
}
C
build "$T/model.c"
run_flags+=(--ranks 1 --max-failures 1 --output table.txt)
{ control || run -- ../model 3; } && run -- ../model 6 || wrong "the job failed"
[ "$(xargs <table.txt)" = "step 1 2 3 4 5 6" ] || wrong "the table has $(xargs <table.txt)"
right "each row is there once"
