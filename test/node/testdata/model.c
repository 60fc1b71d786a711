/* model STATE_MIB CHECKPOINTS STEP_MS LATE_MIB
 * One rank that checkpoints, restores what it saved last, and then takes more memory. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static double now_ms(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return (double)t.tv_sec * 1e3 + (double)t.tv_nsec / 1e6;
}

static int fail(kedge_t *k) { return printf("failed: %s\n", kedge_error(k)), 1; }

int main(int argc, char **argv) {
  if (argc != 5) return 2;
  size_t bytes = (size_t)atol(argv[1]) << 20, late = (size_t)atol(argv[4]) << 20;
  char *u = malloc(bytes);
  volatile char *work = malloc(late + 1);
  kedge_t *k;
  memset(u, 1, bytes);
  if (kedge_open(&k, NULL) || kedge_protect(k, "u", u, bytes) || kedge_restore(k, NULL) < 0) return fail(k);

  int saved = 0, last = 0;
  for (int step = 1; step <= atoi(argv[2]); step++) {
    memset(u, step, bytes);
    usleep(1000 * (useconds_t)atoi(argv[3]));
    double called = now_ms();
    int code = kedge_checkpoint(k, step, 0);
    double resumed = now_ms();
    if (!code) code = kedge_wait(k, KEDGE_SAVED, 60, NULL);
    if (code < 0) return fail(k);
    if (code) printf("skipped: %s\n", kedge_error(k));
    else saved++, last = step, printf("pause %.1f ms, saved after %.1f ms\n", resumed - called, now_ms() - called);
  }
  if (saved) {
    usleep(1000 * (useconds_t)atoi(argv[3]));
    memset(u, 0, bytes);
    double called = now_ms();
    if (kedge_restore(k, NULL) || u[0] != (char)last || memcmp(u, u + 1, bytes - 1)) return fail(k);
    printf("restored in %.1f ms\n", now_ms() - called);
  }
  for (size_t at = 0; at < late; at += 4096) {
    work[at] = 1;
    if (at % (8 << 20) == 0) usleep(50000);
  }
  printf("%d saved\n", saved);
  return kedge_close(k);
}
