#!/bin/bash
# A sound model follows each required checkpoint with kedge_status, until that shows it saved. It fails if the status shows a skip.
# Wrong: the rehearsal's unsaved call shows as a skip, and the verdict is THE JOB FAILS. A model that only waits for the save hangs the rehearsal for ever.
# Right: EXACT for both, as in 0.5.0. CONTROL=1 calls kedge_wait first.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long u = 0;
  kedge_t *k;
  kedge_info_t from;
  kedge_status_t status;
  if (kedge_open(&k, NULL) || kedge_protect(k, "u", &u, sizeof u) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
  for (long step = from.step + 1; step <= 12; step++) {
    u += step;
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
    if (argc > 2) kedge_wait(k, KEDGE_SAVED, -1, NULL);
    do {
      usleep(1000), kedge_status(k, &status);
      if (status.skips && !strcmp(argv[1], "strict")) return printf("skipped: %s\n", status.skip_reason), 1;
    } while (status.saved.step < step);
  }
  return kedge_close(k) < 0;
}
M
build ../model.c job/model
for how in strict patient; do
  timeout -k 10 100 "$K" rehearse -- ./model $how ${CONTROL:+wait} >../log 2>&1; status=$?
  cat ../log
  grep -q 'with a node killed' ../log || no_setup "the unbroken run"
  [ $status = 0 ] || wrong "status $status for the $how model"
done
right "EXACT"
