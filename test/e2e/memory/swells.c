/* usage: swells DIR. Saves 1 MiB at each step, but rank 0 has PEAK MiB at steps 2 to 5. Before step 9 it makes DIR/ready, and waits for DIR/go. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  int rank = atoi(getenv("KEDGE_RANK"));
  size_t peak = (size_t)atol(getenv("PEAK")) << 20;
  uint64_t *state = malloc(peak), x = 88172645463325252ul;
  kedge_t *k;
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (argc < 2 || chdir(argv[1]) || kedge_open(&k, NULL) || kedge_protect(k, "state", state, 1 << 20) || kedge_restore(k, NULL) < 0) return 2;
  for (int step = 1; step <= 10; step++) {
    size_t bytes = rank == 0 && step >= 2 && step <= 5 ? peak : 1 << 20;
    for (size_t i = 0; i < bytes / 8; i++) x ^= x << 13, x ^= x >> 7, state[i] = x ^= x << 17;
    if (step == 9)
      for (fclose(fopen("ready", "w")); access("go", F_OK);) usleep(5000);
    if (kedge_protect(k, "state", state, bytes) || kedge_checkpoint(k, step, 0) || kedge_wait(k, step < 9 ? KEDGE_DURABLE : KEDGE_SAVED, step == 8 ? 100 : 25, NULL))
      printf("rank %d missed step %d: %s\n", rank, step, kedge_error(k));
    else
      printf("rank %d saved step %d\n", rank, step);
    usleep(500000);
  }
  return 0;
}
