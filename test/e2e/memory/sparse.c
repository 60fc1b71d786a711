/* usage: sparse region|field|strided|block STEP FILL. Restores an array of 128 MiB of which it uses 8, checks every cell, and saves STEP.
 * If FILL is not 0, the array has that in every byte before the restore. The rank prints its private memory in MiB. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { CELLS = 16 << 20, USED = 1 << 20 };

/* Some pages among the used cells are all zeros, and some have only one value. */
static int64_t cell(int64_t i) { return i >= USED ? 0 : i / 3000 % 3 ? i : i % 2039 == 7; }

static long private_mib(void) {
  char line[200];
  long kib = 0;
  FILE *status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status)) sscanf(line, "RssAnon: %ld", &kib);
  return fclose(status), kib >> 10;
}

int main(int argc, char **argv) {
  if (argc < 4) return 2;
  int64_t ranks = atoi(getenv("KEDGE_SIZE")), cells = CELLS / ranks, first = cells * atoi(getenv("KEDGE_RANK"));
  int64_t spacing = strcmp(argv[1], "strided") ? 1 : 2, bytes = 8 * spacing * cells;
  int64_t *u = (int64_t *)mmap(NULL, bytes + 24, PROT_READ | PROT_WRITE, MAP_ANONYMOUS | MAP_PRIVATE, -1, 0) + 3;
  if (atoi(argv[3])) memset(u, atoi(argv[3]), bytes);
  kedge_block_t block = {.global_shape = &(int64_t){CELLS}, .offset = &first};
  kedge_field_t field = {"u", u, "<i8", 1, &cells, &(int64_t){8 * spacing}, KEDGE_ORDER_C, strcmp(argv[1], "block") ? NULL : &block};
  int by_value = strcmp(argv[1], "region");
  kedge_t *k;
  kedge_info_t from;
  int code = kedge_open(&k, NULL);
  if (!code && !by_value && !(code = kedge_protect(k, "u", u, bytes))) code = kedge_restore(k, &from);
  else if (!code) while (kedge_loading(k, &from, &code)) kedge_fields(k, &field, 1);
  if (code < 0) return printf("error %s\n", kedge_error(k)), 2;
  for (int64_t i = 0; i < cells; i++) {
    if (!from.id && cell(first + i)) u[i * spacing] = cell(first + i);
    if (u[i * spacing] != cell(first + i)) return printf("cell %ld is wrong\n", (long)(first + i)), 1;
  }
  if (!by_value) code = kedge_checkpoint(k, atoi(argv[2]), KEDGE_REQUIRED);
  else while (kedge_saving(k, atoi(argv[2]), KEDGE_REQUIRED, &code)) kedge_fields(k, &field, 1);
  if (code || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return printf("error %s\n", kedge_error(k)), 2;
  printf("%ld\n", private_mib());
  return kedge_close(k), 0;
}
