/* usage: many-fields COUNT CELLS. Loads blocks by value and checks them, or saves them if the job is new. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

static kedge_t *k;
static int64_t count, all, first, own, *cells;

static void state(void) {
  for (int64_t i = 0; i < count; i++) {
    char name[64];
    snprintf(name, sizeof name, "%060d", (int)i);
    kedge_block_t block = {.global_shape = &all, .offset = &first};
    kedge_fields(k, &(kedge_field_t){name, cells + i * own, "i8", 1, &own, .order = KEDGE_ORDER_C, .block = &block}, 1);
  }
}

int main(int argc, char **argv) {
  int rank = atoi(getenv("KEDGE_RANK")), size = atoi(getenv("KEDGE_SIZE")), result;
  if (argc != 3 || kedge_open(&k, NULL)) return puts(kedge_error(k)), 1;
  count = atoi(argv[1]), all = atoi(argv[2]), first = all * rank / size, own = all * (rank + 1) / size - first;
  cells = calloc((size_t)(count * own), sizeof *cells);
  while (kedge_loading(k, NULL, &result)) state();
  for (int64_t i = 0; i < count * own; i++) {
    int64_t value = i / own * all + first + i % own;
    if (!result && cells[i] != value) return puts("a cell is wrong"), 1;
    cells[i] = value;
  }
  if (!result) puts("loaded");
  if (result == KEDGE_NONE)
    while (kedge_saving(k, 1, KEDGE_REQUIRED, &result)) state();
  return result ? puts(kedge_error(k)), 1 : kedge_close(k);
}
