/* large-then-small LAST: saves each step up to LAST, and waits for the file "go" before that one. Only the last leaves out a large region of noise. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) printf("model: %s\n", kedge_error(k)), exit(1)
static int noise[1 << 20];

int main(int argc, char **argv) {
  kedge_t *k;
  long step = 0, last = argc == 2 ? atol(argv[1]) : 0;
  for (size_t i = 0; i < sizeof noise / sizeof *noise; i++) noise[i] = rand();
  MUST(kedge_open(&k, NULL) == KEDGE_OK);
  MUST(kedge_protect(k, "step", &step, sizeof step) == KEDGE_OK);
  MUST(kedge_restore(k, NULL) >= 0);
  MUST(kedge_protect(k, "noise", noise, sizeof noise) == KEDGE_OK);
  while (++step <= last) {
    while (step == last && access("go", F_OK)) usleep(50000);
    if (step == last) MUST(kedge_unprotect(k, "noise") == KEDGE_OK);
    MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
    MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
    printf("saved step %ld\n", step), fflush(stdout);
  }
  return kedge_close(k) != KEDGE_OK;
}
