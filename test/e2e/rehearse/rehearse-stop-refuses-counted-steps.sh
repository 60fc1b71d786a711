#!/bin/bash
# A right model numbers its checkpoints 1, 2, 3 and so on, and takes one more where it is advised to stop. It asks for advice after each checkpoint.
# Wrong: after the stop the same numbers stand for other moments, and the verdict is BAD RESTART.
# Right: EXACT. With CONTROL=1 it asks at every step.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1, step = 0;
  unsigned advice = 0;
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && !kedge_protect(k, "step", &step, sizeof step) && kedge_restore(k, &from) >= 0);
  for (long count = from.step; step < 80;) {
    x = (x * 31 + ++step) % 1000003;
    if (step % 10 == 0) MUST(!kedge_checkpoint(k, ++count, KEDGE_REQUIRED));
    if (step % 10 == 0 || getenv("CONTROL")) MUST(kedge_advise(k, &advice) >= 0);
    if (advice & KEDGE_STOP_NOW) return kedge_checkpoint(k, ++count, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL) || kedge_close(k) < 0;
  }
  FILE *result = fopen("result", "w");
  return fprintf(result, "%ld\n", x) < 0 || fclose(result) || kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
for extent in '--compare result' '--checkpoints 4'; do
  timeout -k 10 200 "$K" rehearse $extent -- ./model >"$T/rehearsal" 2>&1; status=$?
  cat "$T/rehearsal"
  [ $status = 0 ] || wrong "status $status for a right program, with $extent: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
done
grep -q 'EXACT.*stop is not proven' "$T/rehearsal" || wrong "the verdict does not say that nothing was compared after the stop"
right "the rehearsal said EXACT"
