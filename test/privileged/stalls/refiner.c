/* usage: refiner [SKIPS]. Skips so many calls, grows from 100 to 6,000 MiB, and prints what a plain call then takes beyond a copy. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static long milliseconds(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

char *volatile target;

int main(int argc, char **argv) {
  size_t large = 6000ul << 20, small = 100ul << 20;
  char *mesh = calloc(large, 1);
  long copy = 0;
  target = malloc(small);
  for (int round = 0; round < 2; round++) { /* the first maps the pages */
    copy = -milliseconds();
    for (size_t at = 0; at < large; at += small) memcpy(target, mesh + at, small);
    copy += milliseconds();
  }
  kedge_t *k;
  if (kedge_open(&k, NULL) || kedge_protect(k, "mesh", mesh, getenv("CONTROL") ? large : small) || kedge_restore(k, NULL) < 0) return 1;
  if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 100, NULL)) return 1;
  for (int skips = argc > 1 ? atoi(argv[1]) : 0; skips; skips--) kedge_skip(k, "the model was busy");
  if (kedge_protect(k, "mesh", mesh, large)) return 1;
  long began = milliseconds();
  int code = kedge_checkpoint(k, 2, 0);
  if (code < 0) return 1;
  printf("beyond a copy: %ld\n", milliseconds() - began - copy);
  if (code) puts(kedge_error(k));
  return kedge_close(k) < 0;
}
