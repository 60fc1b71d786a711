/* A model that forgets one member of a structure, and the seed in its own library, dice.c. */
#include <kedge.h>
#include <stdlib.h>
#include <unistd.h>

uint64_t roll(void);

struct {
  uint64_t level;
  struct {
    uint64_t height, phase;
  } tide;
} sea;
uint64_t scratch[4096], *buffer;
int timer;

int main(void) {
  kedge_t *k;
  kedge_info_t from;
  buffer = malloc(sizeof *buffer);
  if (kedge_open(&k, NULL) || kedge_protect(k, "level", &sea.level, sizeof sea.level) || kedge_restore(k, &from) < 0) return 1;
  for (int64_t step = from.step + 1; step <= 2; step++) {
    timer = getpid();
    *buffer = scratch[7] = (uint64_t)step;
    sea.level = sea.level * 31 + *buffer + ++sea.tide.phase + roll();
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED)) return 1;
  }
  return kedge_close(k);
}
