/* Writes N small files, each in a directory of its own, and says how long the checkpoint call takes. It does so three times. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static double seconds(clockid_t clock) {
  struct timespec t;
  clock_gettime(clock, &t);
  return (double)t.tv_sec + (double)t.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
  kedge_t *k;
  char name[64], path[4096];
  if (argc != 2 || kedge_open(&k, NULL) || kedge_restore(k, NULL) < 0) return 2;
  for (int step = 1; step <= 3; step++) {
    for (int i = 0; i < atoi(argv[1]); i++) {
      snprintf(name, sizeof name, "level0/box%05d/cells", i);
      FILE *file = kedge_write_path(k, name, path, sizeof path) ? NULL : fopen(path, "w");
      if (!file || fputc(step, file) < 0 || fclose(file)) return 2;
    }
    double wall = seconds(CLOCK_MONOTONIC), busy = seconds(CLOCK_THREAD_CPUTIME_ID);
    int code = kedge_checkpoint(k, step, 0);
    wall = seconds(CLOCK_MONOTONIC) - wall, busy = seconds(CLOCK_THREAD_CPUTIME_ID) - busy;
    printf("call %d busy_ms %.0f wall_ms %.0f result %d, then %d %s\n", step, busy * 1000, wall * 1000, code, kedge_wait(k, KEDGE_SAVED, -1, NULL), code ? kedge_error(k) : "");
  }
  kedge_close(k);
  return 0;
}
