/* Saves at every step up to LAST, pins every third, and checks all that it restores. usage: archived LAST */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

enum { CELLS = 700000 };
static double cells[CELLS];
static double value(long step, int rank, long i) { return i % 3 ? 280 + (i / 1000 + step) * 0.25 + rank : 0; }

int main(int argc, char **argv) {
  long step = 0, last = argc > 1 ? atol(argv[1]) : 0;
  int rank = getenv("KEDGE_RANK") ? atoi(getenv("KEDGE_RANK")) : 0;
  kedge_t *k;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_protect(k, "cells", cells, sizeof cells) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  for (long i = 0; step && i < CELLS; i++)
    if (cells[i] != value(step, rank, i)) return puts("wrong bytes"), 1;
  if (!rank) printf("starts at step %ld\n", step);
  while (step++ < last) {
    for (long i = 0; i < CELLS; i++) cells[i] = value(step, rank, i);
    if (kedge_checkpoint(k, step, step % 3 ? KEDGE_REQUIRED : KEDGE_PIN) < 0) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
