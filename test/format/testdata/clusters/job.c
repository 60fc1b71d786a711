/* job STEP restore|saved|durable [pin]: checks that a restore gives STEP, or saves it on top of the newest. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CELLS = 100 };
static double field[CELLS];

static double value(int64_t step, int cell) { return (double)step * 1000 + atoi(getenv("KEDGE_RANK")) * 100 + cell / 8.0; }

static int protect(kedge_t *k) {
#ifdef UNTYPED
  return kedge_protect(k, "field", field, sizeof field);
#else
  return kedge_protect_array(k, "field", field, "f8", 1, (int64_t[]){CELLS}, KEDGE_ORDER_C);
#endif
}

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  int64_t step = atoi(argv[1]);
  int failed = kedge_open(&k, NULL) || protect(k) || kedge_restore(k, &from) < 0, wrong = 0;
  if (!failed && !strcmp(argv[2], "restore")) {
    for (int i = 0; i < CELLS; i++) wrong |= from.step != step || field[i] != value(step, i);
  } else if (!failed) {
    for (int i = 0; i < CELLS; i++) field[i] = value(step, i);
    int rc = kedge_checkpoint(k, step, KEDGE_REQUIRED | (argc > 3 ? KEDGE_PIN : 0));
    const int unrecorded = 3; /* KEDGE_UNRECORDED, which early releases lack */
    if (!rc || rc == unrecorded) rc = kedge_wait(k, strcmp(argv[2], "saved") ? KEDGE_DURABLE : KEDGE_SAVED, 60, NULL);
    failed = rc && rc != unrecorded;
  }
  if (failed) puts(kedge_error(k));
  if (wrong) printf("step %d was restored, and is not what step %d saved\n", (int)from.step, (int)step);
  kedge_close(k);
  return failed || wrong;
}
