#!/bin/bash
# A right model takes a checkpoint ten steps after its last one, and one more where it is advised to stop. It protects all its state, and writes its result at the end.
# Wrong: after the rehearsal's stop its checkpoints fall on other steps, and the verdict is BAD RESTART, though every byte of its state and result agrees.
# Right: EXACT. With CONTROL=1 it takes its checkpoints at multiples of ten.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1;
  unsigned advice = 0;
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && kedge_restore(k, &from) >= 0);
  for (long step = from.step + 1, last = from.step; step <= 100; step++) {
    x = (x * 31 + step) % 1000003, usleep(2000);
    MUST(kedge_advise(k, &advice) >= 0);
    if (advice & KEDGE_STOP_NOW || (getenv("CONTROL") ? step % 10 == 0 : step - last == 10)) MUST(!kedge_checkpoint(k, last = step, KEDGE_REQUIRED));
    if (advice & KEDGE_STOP_NOW) return kedge_wait(k, KEDGE_SAVED, -1, NULL) || kedge_close(k) < 0;
  }
  FILE *result = fopen("result", "w");
  return fprintf(result, "%ld\n", x) < 0 || fclose(result) || kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse --compare result -- ./model >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right program: $(grep -m1 'after a stop' "$T/rehearsal")"
right "the rehearsal said EXACT"
