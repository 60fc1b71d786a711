#!/bin/bash
# As nested-same-key-is-skipped.sh, but the coupler starts its component only when it computes, and exits with 1 at the error.
# Wrong: the relaunch recalls the set-up that the inner call cut short, so it has no error, and the job ends with 0 without the component's result.
# Right (set-up.md, "the outer one fails"): every launch fails, or has that result. With CONTROL=1 the keys differ.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
int main(void) {
  kedge_t *k;
  long map = 1, mesh = 0;
  int result, own, started = 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "mesh", &mesh, sizeof mesh) || kedge_restore(k, NULL) < 0) return 9;
  while (kedge_setting_up(k, NULL, 0, &result)) {
    kedge_fields(k, &(kedge_field_t){"map", &map, "i8", .order = KEDGE_ORDER_C}, 1);
    if (kedge_is_loading(k) || started++) continue;
    while (kedge_setting_up(k, *(getenv("CONTROL") ?: "") ? "ice" : NULL, 0, &own)) mesh = 7;
  }
  printf("mesh %ld, result %d, started %d\n", mesh, result, started);
  return result || kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_close(k) < 0;
}
C
build "$T/model.c"
run --ranks 1 -- ../model >log 2>&1; status=$?
cat log
grep -q '^mesh' log || no_setup "no result"
[ $status != 0 ] || grep -q '^mesh 7' log || wrong "status 0 after: $(grep '^mesh' log | xargs)"
right "status $status"
