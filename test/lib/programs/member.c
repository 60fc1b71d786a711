/* member SEED LAST: saves every step up to LAST, of a state that tells its seed, rank and step. It exits with 3 if a restore gives it any other.
 * After step N it waits while the file holdN exists, or until it is advised to stop. It does not end while the file linger exists.
 * If the file crash appears during a wait, rank 0 removes it and fails. */
#include <kedge.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "member: %s\n", kedge_error(k)), exit(1)
enum { WORDS = 1 << 14 };
static uint64_t state[WORDS], seed, rank;

static uint64_t word(uint64_t step, uint64_t i) { return (seed << 48 | rank << 32 | step << 16 | i) * 6364136223846793005u; }

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  unsigned advice = 0;
  char hold[32];
  if (argc != 3) return 2;
  seed = atol(argv[1]), rank = atol(getenv("KEDGE_RANK") ?: getenv("OMPI_COMM_WORLD_RANK") ?: getenv("SLURM_PROCID"));
  setvbuf(stdout, NULL, _IOLBF, 0);
  MUST(kedge_open(&k, &(kedge_options_t){.job = "member"}) == KEDGE_OK);
  MUST(kedge_protect(k, "state", state, sizeof state) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  for (int i = 0; i < WORDS && from.step; i++)
    if (state[i] != word(from.step, i)) return puts("WRONG STATE"), 3;
  if (!rank) printf("from step %ld\n", (long)from.step);
  if (!rank && from.step) printf("saved step %ld\n", (long)from.step); /* the last launch may not have lived to say so */
  for (long step = from.step; step < atol(argv[2]);) {
    snprintf(hold, sizeof hold, "hold%ld", step);
    while (!access(hold, F_OK) && !(advice & KEDGE_STOP_NOW)) {
      if (!rank && !unlink("crash")) return 4;
      usleep(50000), kedge_advise(k, &advice);
    }
    if (advice & KEDGE_STOP_NOW) break;
    step++;
    for (int i = 0; i < WORDS; i++) state[i] = word(step, i);
    MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
    MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
    if (!rank) printf("saved step %ld\n", step);
  }
  while (!access("linger", F_OK)) usleep(50000), kedge_advise(k, &advice);
  return kedge_close(k) != KEDGE_OK;
}
