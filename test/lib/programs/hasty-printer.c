/* hasty-printer LAST: prints, flushes and saves each step up to LAST. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
  kedge_t *k;
  int step = 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return fputs(kedge_error(k), stderr), 1;
  while (argc > 1 && step < atoi(argv[1])) {
    printf("%d\n", ++step), fflush(stdout);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return fputs(kedge_error(k), stderr), 1;
  }
  return kedge_close(k) < 0;
}
