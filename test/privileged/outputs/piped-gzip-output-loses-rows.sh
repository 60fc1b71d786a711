#!/bin/bash
# A C model compresses its output through popen("gzip >>PATH"), and flushes that stream before each checkpoint. Its node fails once, in step 4.
# Wrong: each checkpoint is saved while the compressed output is open, with its rows in gzip. The job ends with 0, and steps 1 to 3 are in no file.
# Right (promise 15; "A checkpoint is refused while a compressed output is open"): it is refused, or the output has each step once.
# CONTROL=1 leaves the failure out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'C'
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  char path[4096], command[4200];
  kedge_t *k;
  kedge_info_t from;
  setpgid(0, 0);
  if (getpgrp() != getpid() || kedge_open(&k, NULL) || kedge_output_path(k, "energy.txt.gz", path, sizeof path) || kedge_restore(k, &from) < 0) return 3;
  sprintf(command, "gzip >>%s", path);
  FILE *rows = popen(command, "w");
  for (int step = from.step + 1; step <= 6; step++) {
    fprintf(rows, "%d\n", step), fflush(rows);
    if (step == 4 && !from.step && !getenv("CONTROL")) kill(0, SIGKILL); /* the rank and its gzip */
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL)) return printf("refused: %s\n", kedge_error(k)), 4;
  }
  return pclose(rows) || kedge_close(k);
}
C
build "$T/model.c"
run --ranks 1 --max-failures 3 -- ../model >../log 2>&1; status=$?
cat ../log
grep -q '^refused' ../log && right "the checkpoint is refused"
[ $status = 0 ] || no_setup "the job gave $status"
zcat energy.txt.gz | cmp -s - <(seq 6) && right "the output has each step once"
wrong "the job ended with 0, and the output and its cuts have only the steps $(zcat -f energy.txt.gz energy.txt.gz.cut-* 2>/dev/null | xargs)"
