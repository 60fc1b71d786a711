/* Saves up to a step. Each rank has a land mask, and from step 4 on the last rank's sea fills with NaNs. */
#include <kedge.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { CELLS = 400000, LAND = 1000 };
static double sea[CELLS];
static double bytes[8]; /* not typed, so not looked at */

int main(int argc, char **argv) {
  if (argc < 2) return 2;
  kedge_t *k;
  kedge_info_t from;
  for (int i = 0; i < LAND; i++) sea[i] = NAN;
  int failed = kedge_open(&k, NULL) || kedge_protect(k, "bytes", bytes, sizeof bytes) ||
               kedge_protect_array(k, "sea", sea, "f8", 1, (int64_t[]){CELLS}, KEDGE_ORDER_C) || kedge_restore(k, &from) < 0;
  for (int64_t step = failed ? 0 : from.step + 1; !failed && step <= atoi(argv[1]); step++) {
    bytes[step % 8] = NAN;
    if (step >= 4 && atoi(getenv("OMPI_COMM_WORLD_RANK")) == 1) sea[CELLS - step] = NAN;
    failed = kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 120, NULL);
  }
  if (failed) puts(kedge_error(k));
  kedge_close(k);
  return failed;
}
