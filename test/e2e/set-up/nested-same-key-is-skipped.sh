#!/bin/bash
# A coupler starts a component once, from inside its own set-up, and the component has a set-up too. Both have the key NULL, and share a variable for their result.
# Wrong: the inner call passes for the outer loop's end, so the component's body is skipped, and no call gives an error.
# Right (set-up.md, "the outer one fails"): an error, or the component's result. With CONTROL=1 the keys differ.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
static kedge_t *k;
static long map, mesh;
static void field(const char *name, long *value) { kedge_fields(k, &(kedge_field_t){name, value, "i8", .order = KEDGE_ORDER_C}, 1); }
int main(void) {
  int result = 0, started = 0;
  if (kedge_open(&k, NULL)) return 1;
  while (kedge_setting_up(k, NULL, 0, &result)) {
    field("map", &map);
    if (started++) continue;
    while (kedge_setting_up(k, getenv("CONTROL") && *getenv("CONTROL") ? "ice" : NULL, 0, &result)) mesh = 7, field("mesh", &mesh);
  }
  printf("mesh %ld, %s\n", mesh, result ? kedge_error(k) : "and no error"), fflush(stdout);
  _Exit(42);
}
C
build "$T/model.c"
new_store "$T/nested"
run --store "$T/nested" --ranks 1 --no-retry 42 -- ../model >log 2>&1
grep -q '^mesh' log || no_setup "$(cat log)"
! grep -q '^mesh 0, and no error' log || wrong "the inner set-up was skipped with no error"
right "$(grep '^mesh' log)"
