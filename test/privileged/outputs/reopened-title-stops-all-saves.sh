#!/bin/bash
# After its restore, a C model opens its log of --output with "w", writes a title, and reopens it to append. It only warns if a checkpoint fails. It is killed once, after step 2.
# Wrong: every checkpoint of the next launch is refused for the title. That launch runs to the end, and its rows never join the log.
# Right (outputs.md), as in release 0.5.0: the job finishes, and the log has each step once. CONTROL=1 leaves the kill out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'C'
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) < 0 || kedge_restore(k, &from) < 0) return 3;
  FILE *log = fopen("rows", "w");
  fputs("# ocean model\n", log);
  if (!freopen("rows", "a", log)) return 3;
  for (int step = from.step + 1; step <= 6; step++) {
    fprintf(log, "%d\n", step);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0 || kedge_wait(k, KEDGE_SAVED, 60, NULL) < 0) fprintf(stderr, "warning: %s\n", kedge_error(k));
    if (step == 2 && !getenv("CONTROL")) raise(SIGKILL);
  }
  return fclose(log) || kedge_close(k) < 0;
}
C
build "$T/model.c"
run --ranks 1 --output rows -- ../model 2>../log; status=$?
cat ../log
grep -q 'step [26]' ../log || no_setup "the job saved nothing"
[ "$status $(grep -v '#' rows | xargs)" = "0 1 2 3 4 5 6" ] && right "the job has finished"
wrong "status $status, after $(grep -c ^warning ../log) refused checkpoints, and the log has the steps $(grep -v '#' rows | xargs)"
