#!/bin/bash
# A coupler remembers its weights. To compute them it starts the ocean, which has a remembered set-up of its own, with another key or the same. There is no fault.
# Wrong: the inner call is taken for the outer loop's end. It gives KEDGE_OK and never runs its body, and the outer body runs for ever.
# Right (set-up.md, "The body runs once"): each body runs once, or a call fails, as in Python. With CONTROL=1 the ocean starts first.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
static kedge_t *k;
static long cells, weight, turns;
static void check(int code) { if (code < 0) printf("refused: %s\n", kedge_error(k)), exit(42); }
static void field(const char *name, long *value) { kedge_fields(k, &(kedge_field_t){name, value, "i8", .order = KEDGE_ORDER_C}, 1); }
static void start_ocean(void) {
  int code;
  if (cells) return;
  while (kedge_setting_up(k, getenv("OCEAN"), 0, &code)) {
    if (!kedge_is_loading(k)) cells = 7;
    field("cells", &cells);
  }
  check(code);
}
int main(void) {
  int code;
  check(kedge_open(&k, NULL));
  if (getenv("CONTROL") && *getenv("CONTROL")) start_ocean();
  while (kedge_setting_up(k, "coupler weights", 0, &code)) {
    if (++turns == 1000) printf("turn 1000, with %ld cells and no error\n", cells), exit(42);
    if (!kedge_is_loading(k)) start_ocean(), weight = 2 * cells;
    field("weight", &weight);
  }
  check(code);
  printf("weight %ld after %ld turns\n", weight, turns);
  check(kedge_protect(k, "weight", &weight, sizeof weight)), check(kedge_restore(k, NULL)), check(kedge_checkpoint(k, 1, KEDGE_REQUIRED));
  return kedge_close(k);
}
C
build "$T/model.c"
for OCEAN in "ocean mesh" "coupler weights"; do
  export OCEAN; new_store "$T/$OCEAN"
  run --store "$T/$OCEAN" --ranks 1 --no-retry 42 -- "$T/model" >log 2>&1
  grep -q -e '^refused.*another' -e '^weight 14 after 1 turns' log || wrong "$OCEAN: $(grep -E '^(turn|weight)' log || cat log)"
done
right "each body ran once, or a call failed"
