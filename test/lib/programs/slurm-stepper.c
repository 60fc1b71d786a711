/* slurm-stepper HOLD LAST: saves every step up to LAST. At step HOLD it waits for the file "go", or for the advice to stop. */
#include <kedge.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "stepper: %s\n", kedge_error(k)), exit(1)
enum { WORDS = 1 << 18 };
static uint64_t state[WORDS];

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  unsigned advice = 0;
  if (argc != 3) return 2;
  long hold = atol(argv[1]), last = atol(argv[2]), rank = atol(getenv("SLURM_PROCID"));
  setvbuf(stdout, NULL, _IOLBF, 0);
  for (int i = 0; i < WORDS; i++) state[i] = rank * WORDS + i;
  MUST(kedge_open(&k, &(kedge_options_t){.job = "stepper"}) == KEDGE_OK);
  MUST(kedge_protect(k, "state", state, sizeof state) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  if (!rank) printf("from step %ld\n", (long)from.step);
  for (long step = from.step; step < last;) {
    while (step == hold && access("go", F_OK) && !(advice & KEDGE_STOP_NOW)) usleep(50000), kedge_advise(k, &advice);
    if (advice & KEDGE_STOP_NOW) break;
    for (int i = 0; i < WORDS; i++) state[i] = (state[i] ^ state[i] >> 29) * 6364136223846793005u + 1442695040888963407u;
    MUST(kedge_checkpoint(k, ++step, KEDGE_REQUIRED) == KEDGE_OK);
    MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
    if (!rank) printf("saved step %ld\n", step);
  }
  return kedge_close(k) != KEDGE_OK;
}
