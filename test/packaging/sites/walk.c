/* A model with no MPI, whose smooth field goes through the codec. Usage: walk STEPS */
#include <inttypes.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { CELLS = 100000 };
static double u[CELLS];

static int fail(kedge_t *k) { return fprintf(stderr, "%s\n", kedge_error(k)), 1; }

int main(int argc, char **argv) {
  long steps = argc > 1 ? atol(argv[1]) : 0;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "u", u, sizeof u) || kedge_restore(k, &from) < 0) return fail(k);
  printf("starting at step %ld\n", (long)from.step);
  for (long step = from.step; step < steps; step++)
    for (int i = 0; i < CELLS; i++) u[i] = 0.99 * u[i] + i + step;
  if (kedge_checkpoint(k, steps, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL)) return fail(k);

  uint64_t digest = 0, bits;
  for (int i = 0; i < CELLS; i++) memcpy(&bits, &u[i], sizeof bits), digest = (digest ^ bits) * 0x100000001b3;
  printf("step %ld digest %016" PRIx64 "\n", steps, digest);
  return kedge_close(k) < 0;
}
