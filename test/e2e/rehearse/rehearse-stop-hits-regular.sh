#!/bin/bash
# As rehearse-never-stops, but the model asks for advice twice a day, before its checkpoint call, and takes a checkpoint at each day's end. It forgets its running sum.
# Wrong: the second advice after the first checkpoint is at a day's end. The rehearsal says that "a resume from a stop agrees too", and EXACT.
# Right: any status but 0. With CONTROL=1 it asks five times a day.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1, sum = 0, step;
  char path[4096];
  unsigned advice = 0;
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && !kedge_output_path(k, "means", path, sizeof path) && kedge_restore(k, &from) >= 0);
  FILE *means = fopen(path, "a");
  for (step = from.step; step < 120;) {
    x = (x * 31 + ++step) % 1000003, sum += x, usleep(2000);
    if (step % 10 == 0) fprintf(means, "%ld %ld\n", step, sum / 10), sum = 0;
    if (step % (getenv("CONTROL") ? 2 : 5) == 0) MUST(kedge_advise(k, &advice) >= 0);
    if (advice & KEDGE_STOP_NOW) break;
    if (step % 10 == 0 && step < 120) MUST(kedge_checkpoint(k, step, 0) >= 0);
  }
  MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, NULL));
  return fclose(means) || kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse --compare means -- ./model >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || right "status $status"
[ $status = 0 ] || no_setup "status $status"
wrong "EXACT for a model that forgets its running sum: $(grep 'from a stop' "$T/rehearsal")"
