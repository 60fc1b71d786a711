#!/bin/bash
# A model loses its input after step 3 of 9. It closes Kedge, and exits with 1. On the relaunch it misses the input
# before it opens Kedge, and leaves with status 0, as Fortran's `stop 'no input'` does.
# Wrong: `kedge run` says "the job finished", and exits with 0.
# Right (launching.md: it has failed "if it never opened Kedge in a job that is unfinished"): any other status. With CONTROL=1 it fails without kedge_close.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long u = 0;
  kedge_t *k;
  kedge_info_t from;
  if (access("input", R_OK)) return puts("STOP no input"), 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "u", &u, sizeof u) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
  for (long step = from.step + 1; step <= 9; step++) {
    if (access("input", R_OK)) return puts("ERROR no input"), kedge_close(argc > 1 ? NULL : k), 1;
    u += step;
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL)) return 1;
    if (step == 3) unlink("input");
  }
  return kedge_close(k) < 0;
}
M
build ../model.c job/model
touch input
run -- ./model ${CONTROL:+abrupt} >../log 2>&1; status=$?
cat ../log
grep -q 'STOP no input' ../log || no_setup "no relaunch"
[ $status != 0 ] || wrong "status 0 at step 3 of 9: $(tail -n 1 ../log)"
right "status $status"
