/* Rank 1 has a directory for each day of two steps, and protects only that day's output. It checkpoints at step $SAVED and at the end.
 * Both launches wait after step 9, in the middle of day 5. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static kedge_t *k;
static char day[64], path[4096];

static void touch(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) {
  while (access(name, F_OK)) usleep(5000);
}
static void check(int code) {
  if (code < 0) puts(kedge_error(k)), exit(1);
}

static void protect_day(int step) {
  if (*day) check(kedge_unprotect(k, day));
  snprintf(day, sizeof day, "day%d", (step + 1) / 2), mkdir(day, 0777);
  snprintf(day, sizeof day, "day%d/history", (step + 1) / 2);
  check(kedge_output_path(k, day, path, sizeof path));
}

int main(void) {
  static int step;
  int first = atoi(getenv("KEDGE_LAUNCH")) == 1, writes = atoi(getenv("KEDGE_RANK")) == 1, saved = atoi(getenv("SAVED"));
  check(kedge_open(&k, NULL)), check(kedge_protect(k, "step", &step, sizeof step)), check(kedge_restore(k, NULL));
  if (step && writes) protect_day(step);
  if (step) check(kedge_restore(k, NULL));
  while (step < 10) {
    step++;
    if (writes && step % 2) protect_day(step);
    FILE *out = writes ? fopen(path, step % 2 ? "w" : "a") : NULL;
    if (out) fprintf(out, "%d\n", step), fclose(out);
    if (writes && first && step == 10) touch("appended");
    if (step == saved || step == 10) check(kedge_checkpoint(k, step, KEDGE_REQUIRED)), check(kedge_wait(k, KEDGE_SAVED, 60, NULL));
    if (step == 9 && writes) touch(first ? "old-at-9" : "new-at-9");
    if (step == 9) await(first ? "old-goes-on" : "new-goes-on");
  }
  return kedge_close(k) < 0;
}
