#!/bin/bash
# A C model has two set-ups in turn, both with the key NULL, and nests nothing. It begins each with no result variable, and ends it with a second call that has one.
# Wrong: the second is refused, as if it had been begun inside another.
# Right (set-up.md: "a run can have 16 set-ups"): both run. With CONTROL=1 both calls have the same variable.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
static kedge_t *k;
static int set_up(const char *name, long *value, long computed) {
  int result = KEDGE_EINVAL;
  if (!kedge_setting_up(k, NULL, 0, getenv("CONTROL") && *getenv("CONTROL") ? &result : NULL)) return result;
  if (!kedge_is_loading(k)) *value = computed;
  kedge_fields(k, &(kedge_field_t){name, value, "i8", .order = KEDGE_ORDER_C}, 1);
  kedge_setting_up(k, NULL, 0, &result);
  return result;
}
int main(void) {
  long mesh = 0, map = 0;
  if (kedge_open(&k, NULL)) return 1;
  int failed = set_up("mesh", &mesh, 1) || set_up("map", &map, 2);
  printf("has %ld %ld %s\n", mesh, map, failed ? kedge_error(k) : "and no error"), fflush(stdout);
  _Exit(42);
}
C
build "$T/model.c"
run --ranks 1 --no-retry 42 -- ../model >log 2>&1
grep -q '^has' log || no_setup "$(cat log)"
grep -q '^has 1 2 and no error' log || wrong "$(grep -m1 ^has log)"
right "both set-ups ran"
