#!/bin/bash
# A coupler names its own result in its set-up, and then starts a component that has a set-up of its own. Both have the key NULL.
# The two loops have a variable each for their result, or share one.
# Wrong: the inner call passes for the outer loop's end, and the outer body runs for ever. Or a program that nests nothing is refused.
# Right (set-up.md, "the outer one fails"): it ends with an error. With CONTROL=1 the keys differ.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static kedge_t *k;
static long map, mesh, rounds;
static void field(const char *name, long *value) { kedge_fields(k, &(kedge_field_t){name, value, "i8", .order = KEDGE_ORDER_C}, 1); }
int main(int argc, char **argv) {
  int outer = 0, own, *inner = strcmp(argv[argc - 1], "shared") ? &own : &outer;
  if (kedge_open(&k, NULL)) return 1;
  if (!strcmp(argv[argc - 1], "in-turn")) {
    if (kedge_protect(k, "rounds", &rounds, sizeof rounds) || kedge_restore(k, NULL) < 0) return 1;
    for (int month = 1; month <= 3 && !outer; month++) {
      for (int part = 0; part < 16 && !outer; part++)
        while (kedge_setting_up(k, NULL, 0, &outer)) rounds++, field("map", &map);
      if (!outer && kedge_checkpoint(k, month, KEDGE_REQUIRED)) return 1;
    }
  } else {
    while (kedge_setting_up(k, NULL, 0, &outer) && ++rounds < 1000) {
      field("map", &map);
      while (kedge_setting_up(k, getenv("CONTROL") && *getenv("CONTROL") ? "ice" : NULL, 0, inner)) field("mesh", &mesh);
    }
  }
  printf("rounds %ld, %s\n", rounds, outer ? kedge_error(k) : "and no error"), fflush(stdout);
  _Exit(42);
}
C
build "$T/model.c"
# expect FORM PATTERN
expect() {
  new_store "$T/$1"
  run --store "$T/$1" --ranks 1 --no-retry 42 -- ../model "$1" >log 2>&1
  grep -q '^rounds' log || no_setup "$(cat log)"
  grep -qE "^rounds $2" log || wrong "$1: $(grep -m1 ^rounds log)"
}
expect own '(1|16), .*another'
expect shared '(1|16), .*another'
expect in-turn '48, and no error'
right "the outer set-up fails, and set-ups in turn do not"
