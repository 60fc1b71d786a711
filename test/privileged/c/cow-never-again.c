/* Regrids once, just after a plain checkpoint: the new array is protected, before or after the old one is freed. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
  size_t bytes = 128 << 20;
  kedge_t *k;
  char *u = memset(malloc(bytes), 1, bytes), *finer = memset(malloc(bytes), 2, bytes);
  if (argc != 2 || kedge_open(&k, NULL) || kedge_protect(k, "u", u, bytes) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 2;
  if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL) || kedge_checkpoint(k, 2, 0)) return puts(kedge_error(k)), 2;
  int frees_first = !strcmp(argv[1], "free-first");
  if (frees_first) free(u);
  if (kedge_protect(k, "u", finer, bytes)) return 2;
  if (!frees_first) free(u);
  printf("step 2: %d\n", kedge_wait(k, KEDGE_SAVED, -1, NULL));
  for (int step = 3; step <= 5; step++) {
    int code = kedge_checkpoint(k, step, KEDGE_REQUIRED);
    if (!code) code = kedge_wait(k, KEDGE_SAVED, -1, NULL);
    printf("step %d: %s\n", step, code ? kedge_error(k) : "saved");
  }
  kedge_close(k);
  return 0;
}
