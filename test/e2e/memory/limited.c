/* usage: limited MIB [v|d|f|n|u|l]. Saves MIB of state, after it has lowered the limit that ulimit has that letter for. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>

static void lower(char letter) {
  long pages = 0;
  FILE *sizes = fopen("/proc/self/statm", "r");
  if (fscanf(sizes, "%ld", &pages) != 1 || fclose(sizes)) exit(2);
  if (letter == 'v') setrlimit(RLIMIT_AS, &(struct rlimit){(pages + 256) * 4096, (pages + 256) * 4096});
  if (letter == 'd') setrlimit(RLIMIT_DATA, &(struct rlimit){2 << 20, 2 << 20});
  if (letter == 'f') setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 20, 1 << 20});
  if (letter == 'n') setrlimit(RLIMIT_NOFILE, &(struct rlimit){4, 4});
  if (letter == 'u') setrlimit(RLIMIT_NPROC, &(struct rlimit){1, 1});
  if (letter == 'l') setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){64 << 10, 64 << 10}), mlockall(MCL_FUTURE);
}

int main(int argc, char **argv) {
  size_t words = (size_t)atol(argv[1]) << 17;
  uint64_t *state = malloc(words * 8), x = 88172645463325252ul;
  for (size_t i = 0; i < words; i++) x ^= x << 13, x ^= x >> 7, state[i] = x ^= x << 17;
  if (argc > 2) lower(*argv[2]);
  kedge_t *k;
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, words * 8) || kedge_restore(k, NULL) < 0 || kedge_checkpoint(k, 1, KEDGE_REQUIRED) ||
      kedge_wait(k, KEDGE_SAVED, 60, NULL))
    return printf("error %s\n", kedge_error(k)), 1;
  return kedge_close(k) < 0;
}
