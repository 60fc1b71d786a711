/* counted-steps WORDS: saves a step for each line of the file "steps", and one more on the advice to stop. It finishes once there is a file "finish".
   Each rank's state follows from its number and the step, and does not compress. A restore of any other bytes is an error. */
#include <kedge.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MUST(ok) if (!(ok)) printf("model: %s\n", kedge_error(k)), exit(1)

static uint64_t word(uint64_t i, long rank, long step) { return i = (i + (rank << 32) + (step << 48)) * 0x9e3779b97f4a7c15, (i ^ i >> 31) * 0x9e3779b97f4a7c15; }

static long wanted(void) {
  long lines = 0;
  FILE *f = fopen("steps", "r");
  for (int c; f && (c = getc(f)) != EOF;) lines += c == '\n';
  return f ? fclose(f), lines : 0;
}

int main(int argc, char **argv) {
  kedge_t *k;
  kedge_info_t from;
  if (argc != 2) return 2;
  long words = atol(argv[1]), rank = atol(getenv(getenv("KEDGE_RANK") ? "KEDGE_RANK" : "SLURM_PROCID"));
  uint64_t *state = calloc(words, sizeof *state);
  setvbuf(stdout, NULL, _IOLBF, 0);
  MUST(kedge_open(&k, &(kedge_options_t){.job = "counted"}) == KEDGE_OK);
  MUST(kedge_protect(k, "state", state, words * sizeof *state) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  for (long i = 0; from.step && i < words; i++)
    if (state[i] != word(i, rank, from.step)) return puts("wrong bytes"), 1;
  if (!rank) printf("from step %ld\n", (long)from.step);
  unsigned advice = 0;
  for (long step = from.step; !(advice & KEDGE_STOP_NOW);) {
    while (step >= wanted() && !(advice & KEDGE_STOP_NOW) && access("finish", F_OK)) usleep(50000), kedge_advise(k, &advice);
    if (step >= wanted() && !(advice & KEDGE_STOP_NOW)) break;
    step++;
    for (long i = 0; i < words; i++) state[i] = word(i, rank, step);
    MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
    MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
    if (!rank) printf("saved step %ld\n", step);
  }
  return kedge_close(k) != KEDGE_OK;
}
