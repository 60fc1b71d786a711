#!/bin/bash
# A right model saves when it is advised to stop, and exits with 75 to show that it has not finished. A real `kedge run` takes that as a stop, and resumes it exactly.
# Wrong: the rehearsal says BAD RESTART, "fails when it is advised to stop".
# Right: EXACT. With CONTROL=1 it exits with 0.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(int argc, char **argv) {
  long x = 1;
  unsigned advice = 0;
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && kedge_restore(k, &from) >= 0);
  for (long step = from.step + 1; step <= 100; step++) {
    x = (x * 31 + step) % 1000003;
    if (argc > 1 && step == 53) fclose(fopen(argv[1], "w"));
    do MUST(kedge_advise(k, &advice) >= 0);
    while (argc > 1 && step == 53 && !(advice & KEDGE_STOP_NOW) && !usleep(10000));
    if (advice & KEDGE_STOP_NOW || step % 10 == 0) MUST(!kedge_checkpoint(k, step, KEDGE_REQUIRED));
    if (advice & KEDGE_STOP_NOW) return kedge_wait(k, KEDGE_SAVED, -1, NULL) || kedge_close(k) < 0 ? 1 : getenv("CONTROL") ? 0 : 75;
  }
  FILE *result = fopen("result", "w");
  return fprintf(result, "%ld\n", x) < 0 || fclose(result) || kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
timeout -k 10 200 "$K" rehearse --compare result -- ./model >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
"$K" run "${run_flags[@]}" -- ./model ../due & job=$!
await test -e ../due; kill -USR1 $job; wait $job; real=$?
[ $real = 75 ] && run -- ./model || right "the real stop fails too, with $real"
[ $status = 0 ] || wrong "a real stop works, but the rehearsal gives $status: $(grep -m1 BAD "$T/rehearsal")"
right "the rehearsal said EXACT"
