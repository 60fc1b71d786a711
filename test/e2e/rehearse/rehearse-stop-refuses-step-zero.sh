#!/bin/bash
# A right model saves its initial state as step 0, and can save only at the end of each ten steps. When it is advised to stop it exits at once, and a real run goes on from its last checkpoint.
# Wrong: the rehearsal stops it at step 2, finds only step 0, and says NOTHING PROVEN, "give it more checkpoints". It has nine.
# Right: EXACT. With CONTROL=1 it does not save step 0.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1, step; unsigned advice = 0; kedge_t *k; kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && kedge_restore(k, &from) >= 0);
  if (!from.step && !getenv("CONTROL")) MUST(!kedge_checkpoint(k, 0, KEDGE_REQUIRED));
  for (step = from.step + 1; step <= 80; step++) {
    x = (x * 31 + step) % 1000003;
    if (step % 10 == 0) MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED));
    MUST(kedge_advise(k, &advice) >= 0);
    if (advice & KEDGE_STOP_NOW) return kedge_close(k) < 0;
  }
  FILE *result = fopen("result", "w");
  return fprintf(result, "%ld\n", x) < 0 || fclose(result) || kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse --compare result -- ./model >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status = 0 ] || wrong "status $status for a right job: $(grep -m1 -E 'BAD|PROVEN' "$T/rehearsal")"
right "the rehearsal said EXACT"
