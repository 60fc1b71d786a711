#!/bin/bash
# A C model appends to its output through a stream of its own. It starts a plotter with popen, gives it the output's path, and sends it a line
# whenever it is to read the file again. The plotter never writes the output. There is no fault.
# Wrong: every checkpoint is refused, since the rank "writes the output through a pipe".
# Right (outputs.md refuses only a pipe into an output): the job saves. CONTROL=1 opens the stream with "ae", so that no child inherits it.
. "$(dirname "$0")/../../lib/lib.sh" run
echo 'while read -r step; do wc -l <"$1" >plot.txt; done' >../plot.sh
cat >../model.c <<'C'
#include <kedge.h>
#include <stdio.h>
int main(void) {
  kedge_t *k;
  static long step;
  char path[4096], command[4200];
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) ||
      kedge_output_path(k, "energy.txt", path, sizeof path) || kedge_restore(k, NULL) < 0) return 3;
  FILE *rows = fopen(path, MODE);
  snprintf(command, sizeof command, "sh ../plot.sh %s", path);
  FILE *plot = popen(command, "w");
  while (step < 3) {
    fprintf(rows, "%ld\n", ++step), fflush(rows);
    fprintf(plot, "%ld\n", step), fflush(plot);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return fprintf(stderr, "refused: %s\n", kedge_error(k)), 4;
  }
  return pclose(plot) || fclose(rows) || kedge_close(k);
}
C
control && mode=ae || mode=a
build ../model.c model -DMODE="\"$mode\""
run --ranks 1 -- ../model 2>../log; status=$?
grep -q '^refused' ../log && wrong "status $status; $(grep -m1 '^refused' ../log)"
[ $status = 0 ] && [ "$(xargs <energy.txt)" = "1 2 3" ] || no_setup "the job gave $status: $(cat ../log)"
right "the job has saved"
