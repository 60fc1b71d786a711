#!/bin/bash
# A model has the loop of integrate.md, and asks for advice at each step. It swaps two time levels, and names them anew before each checkpoint, but not before the one at a stop.
# Wrong: the rehearsal takes steps in a row for a count of checkpoints, drops what differs after the stop, and says EXACT.
# Right: BAD RESTART. With CONTROL=1 it asks at every third step.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
#define NAME() MUST(!kedge_protect(k, "now", now, sizeof *now) && !kedge_protect(k, "before", before, sizeof *before))
int main(int argc, char **argv) {
  long levels[2] = {1, 2}, *now = levels, *before = levels + 1, *swap, step;
  unsigned advice = 0;
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL));
  NAME();
  MUST(kedge_restore(k, &from) >= 0);
  for (step = from.step; step < 100;) {
    *before = (*before * 7 + *now * 31 + ++step) % 1000003, swap = now, now = before, before = swap;
    if (getenv("CONTROL") && step % 3) continue;
    if (argc > 2 && step == 53) fclose(fopen(argv[2], "w")); /* the time limit comes during this step */
    do MUST(kedge_advise(k, &advice) >= 0);
    while (argc > 2 && step == 53 && !(advice & KEDGE_STOP_NOW) && !usleep(10000));
    if (advice & KEDGE_STOP_NOW) break;
    if (advice & KEDGE_CHECKPOINT_NOW) { NAME(); MUST(kedge_checkpoint(k, step, 0) >= 0); }
  }
  if (step == 100) NAME();
  MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED) && !kedge_wait(k, KEDGE_SAVED, -1, NULL));
  FILE *result = fopen(argv[1], "w");
  return fprintf(result, "%ld\n", *now) < 0 || fclose(result) || kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse -- ./model result >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[ $status != 20 ] || right "BAD RESTART"
[ $status = 0 ] || no_setup "status $status"
! control || wrong "EXACT"
timeout -k 10 110 "$K" run "${run_flags[@]}" -- ./model stopped ../due & job=$!
await test -e ../due; op halt; wait $job; [ $? = 75 ] || no_setup "the job did not stop"
run -- ./model stopped && op reset --yes && run -- ./model unbroken || no_setup "the real runs"
! cmp -s stopped unbroken || right "the rehearsal said EXACT, and so is a real resume"
wrong "the rehearsal said EXACT, but after a stop the job ends with 0 and $(cat stopped), not $(cat unbroken)"
