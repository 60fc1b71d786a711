#!/bin/bash
# A right model writes each five-day mean to a numbered file, and then takes that day's checkpoint, in the order that rehearse.md asks for. It is rehearsed five times.
# Wrong: a mean that was closed just BEFORE the checkpoint call counts as written after it, and the verdict is NOTHING PROVEN, by chance.
# Right: EXACT each time. With CONTROL=1 it sleeps 20 ms between the two.
# Takes about 20 s
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define MUST(ok) if (!(ok)) return fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), 1
int main(void) {
  long x = 1;
  char path[99];
  kedge_t *k;
  kedge_info_t from;
  MUST(!kedge_open(&k, NULL) && !kedge_protect(k, "x", &x, sizeof x) && kedge_restore(k, &from) >= 0);
  for (long day = from.step + 1; day <= 120; day++) {
    x = (x * 31 + day) % 1000003, usleep(2000);
    if (day % 5 == 0) {
      snprintf(path, sizeof path, "mean.%03ld", day / 5);
      FILE *mean = fopen(path, "w");
      MUST(mean && fprintf(mean, "%ld\n", x) > 0 && !fclose(mean));
    }
    if (day % 10 == 0 && getenv("CONTROL")) usleep(20000);
    if (day % 10 == 0) MUST(kedge_checkpoint(k, day, KEDGE_REQUIRED) >= 0);
  }
  return kedge_close(k) < 0;
}
M
build "$T/model.c" job/model
for try in 1 2 3 4 5; do
  timeout -k 10 200 "$K" rehearse --compare 'mean.*' -- ./model >"$T/rehearsal" 2>&1 || wrong "try $try gives $? for a right program: $(grep -m1 -E 'PROVEN|BAD' "$T/rehearsal")"
done
right "five rehearsals said EXACT"
