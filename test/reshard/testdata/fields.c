/* Loads many blocks by value and checks them, or saves them if the job is new. Usage: fields COUNT SIDE [forget]
 * Each is the rank's rows of a square, with a halo. It prints the seconds that a load took.
 * With `forget`, rank 1 does not load the last field, and then all ranks save. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static kedge_t *k;
static int64_t count, side, first, rows;
static double *cells;

static void state(int64_t fields) {
  for (int64_t i = 0; i < fields; i++) {
    char name[32];
    snprintf(name, sizeof name, "f%d", (int)i);
    kedge_block_t block = {(int64_t[]){side, side}, (int64_t[]){first, 0}, (int64_t[]){1, 0}, NULL, NULL};
    kedge_fields(k, &(kedge_field_t){name, cells + i * (rows + 2) * side, "f8", 2, (int64_t[]){rows + 2, side}, .order = KEDGE_ORDER_C, .block = &block}, 1);
  }
}

static double value(int64_t cell) { return (double)(cell / ((rows + 2) * side) * 1000003 + cell % ((rows + 2) * side) + first * side) / 7; }

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (double)t.tv_sec + 1e-9 * (double)t.tv_nsec;
}

int main(int argc, char **argv) {
  int rank = atoi(getenv("KEDGE_RANK")), size = atoi(getenv("KEDGE_SIZE")), result = argc >= 3 ? kedge_open(&k, NULL) : KEDGE_EINVAL;
  if (result) return puts(kedge_error(k)), 1;
  count = atoi(argv[1]), side = atoi(argv[2]), first = side * rank / size, rows = side * (rank + 1) / size - first;
  int64_t all = count * (rows + 2) * side;
  cells = calloc((size_t)all, sizeof *cells);
  double start = now();
  int forgotten = argc > 3 && rank == 1;
  while (kedge_loading(k, NULL, &result)) state(count - forgotten);
  if (!result) printf("%f\n", now() - start);
  for (int64_t i = 0; i < all; i++) {
    if (!result && !forgotten && cells[i] != value(i)) return printf("cell %d is wrong\n", (int)i), 1;
    cells[i] = value(i);
  }
  if (result == KEDGE_NONE || (!result && argc > 3)) {
    while (kedge_saving(k, 1, KEDGE_REQUIRED, &result)) state(count);
    if (!result) result = kedge_wait(k, KEDGE_DURABLE, -1, NULL);
  }
  return result ? puts(kedge_error(k)), 1 : kedge_close(k);
}
