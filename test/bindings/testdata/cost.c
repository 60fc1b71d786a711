/* Prints, for each round, the seconds of a checkpoint call, of the wait until it is
 * saved, of a restore, and of the call outside the core.
 * Usage: cost BYTES ROUNDS [files|tmpfs]
 * With files, the state goes through a file. With tmpfs, it is only written to one there. */
#include <kedge.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static kedge_t *k;

#define MUST(ok) if (!(ok)) fprintf(stderr, "%s: %s\n", #ok, kedge_error(k)), exit(1)

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static void move(const char *path, const char *mode, double *state, size_t n) {
  FILE *file = fopen(path, mode);
  MUST(file);
  MUST((*mode == 'w' ? fwrite(state, 8, n, file) : fread(state, 8, n, file)) == n && !fclose(file));
}

int main(int argc, char **argv) {
  size_t n = atol(argv[1]) / 8;
  int files = argc > 3, tmpfs = files && !strcmp(argv[3], "tmpfs");
  double *state = malloc(n * 8);
  char path[PATH_MAX];
  snprintf(path, sizeof path, "/dev/shm/kedge-cost-%d", getpid());
  MUST(!kedge_open(&k, NULL));
  if (!files) MUST(!kedge_protect(k, "state", state, n * 8));

  for (int round = 1; round <= atoi(argv[2]); round++) {
    for (size_t i = 0; i < n; i++) state[i] = (double)i + round;
    double start = now();
    if (files && !tmpfs) MUST(!kedge_write_path(k, "state", path, sizeof path));
    if (files) move(path, "w", state, n);
    if (!tmpfs) MUST(!kedge_checkpoint(k, round, KEDGE_REQUIRED));
    double called = now();
    /* The baseline saves too, untimed, so that it writes in the same conditions. */
    if (tmpfs) MUST(!kedge_checkpoint(k, round, KEDGE_REQUIRED));
    MUST(!kedge_wait(k, KEDGE_SAVED, -1, NULL));
    double saved = now();
    kedge_status_t status;
    MUST(!kedge_status(k, &status));
    MUST(!kedge_wait(k, KEDGE_DURABLE, -1, NULL));

    memset(state, 0, n * 8);
    double cleared = now();
    if (!tmpfs) MUST(!kedge_probe(k, NULL) && !kedge_restore(k, NULL));
    if (files && !tmpfs) MUST(!kedge_read_path(k, "state", path, sizeof path));
    if (files) move(path, "r", state, n);
    printf("%.9f %.9f %.9f %.9f\n", called - start, saved - start, now() - cleared, called - start - (tmpfs ? 0 : status.pause_s));
    for (size_t i = 0; i < n; i++) MUST(state[i] == (double)i + round);
    if (tmpfs) unlink(path);
  }
  return kedge_close(k);
}
