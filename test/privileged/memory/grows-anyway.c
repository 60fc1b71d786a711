/* usage: grows-anyway MIB MORE_MIB. Checkpoints MIB of noise, waits at most 12 s for the save, and then takes MORE_MIB whatever came of it. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
  if (argc < 3) return 2;
  size_t words = (size_t)atol(argv[1]) << 17;
  uint64_t *state = malloc(words * 8), x = 88172645463325252ul;
  for (size_t i = 0; i < words; i++) x ^= x << 13, x ^= x >> 7, state[i] = x ^= x << 17;
  kedge_t *k;
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, words * 8) || kedge_restore(k, NULL) < 0 || kedge_checkpoint(k, 1, KEDGE_REQUIRED))
    return printf("error %s\n", kedge_error(k)), 2;
  puts(kedge_wait(k, KEDGE_SAVED, 12, NULL) ? "not saved" : "saved");
  for (int mib = 1; mib <= atoi(argv[2]); mib++) {
    char *more = memset(malloc(1 << 20), 1, 1 << 20);
    __asm__ volatile("" ::"r"(more) : "memory");
    usleep(10000);
    if (mib % 10 == 0) printf("took %d MiB more\n", mib);
  }
  return puts("done"), 0;
}
