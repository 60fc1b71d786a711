#!/bin/bash
# As rehearse-excuses-lost-mean, but each mean is named for the day at which its window BEGINS, and each checkpoint's step is a day.
# Wrong: the lost mean bears the checkpoint's step, so it is excused, and the verdict is EXACT.
# Right: any status but 0. With CONTROL=1 it is named for its last day.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1, sum = 0, warm = 0; /* it forgets to protect warm, and so drops the first mean after each resume */
  char path[99];
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && !kedge_protect(k, "sum", &sum, sizeof sum) && kedge_restore(k, &from) >= 0);
  for (long day = from.step + 1; day <= 120; day++) {
    x = (x * 31 + day) % 1000003, sum += x, usleep(2000);
    if (day % 5 == 0) {
      snprintf(path, sizeof path, "mean.%03ld", getenv("CONTROL") ? day : day - 5);
      FILE *mean = warm ? fopen(path, "w") : NULL;
      MUST(!warm || (mean && fprintf(mean, "%ld\n", sum / 5) > 0 && !fclose(mean)));
      sum = 0, warm = 1;
    }
    if (day % 10 == 0) MUST(kedge_checkpoint(k, day, KEDGE_REQUIRED) >= 0);
  }
  return kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse --compare 'mean.*' -- ./model >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || right "status $status"
[ $status = 0 ] || no_setup "status $status"
wrong "EXACT for a model that loses a mean at each resume"
