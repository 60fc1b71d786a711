/* Rank 0 has an output in a new directory under $OUT for each of $MONTHS months, and withdraws the one before. Then it computes
 * until there is a file "enough", with a checkpoint call at each step if $CALLS is set. It counts its steps in the size of the file "steps". */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

int main(void) {
  kedge_t *k;
  static int step;
  int writes = atoi(getenv("KEDGE_RANK")) == 0;
  char path[256], own[4096];
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  for (int month = 0; writes && month < atoi(getenv("MONTHS")); month++) {
    if (month) kedge_unprotect(k, path);
    snprintf(path, sizeof path, "%s/%d", getenv("OUT"), month), mkdir(path, 0777);
    snprintf(path, sizeof path, "%s/%d/history", getenv("OUT"), month), fclose(fopen(path, "w"));
    if (kedge_output_path(k, path, own, sizeof own)) return puts(kedge_error(k)), 1;
  }
  if (kedge_checkpoint(k, ++step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
  FILE *steps = writes ? fopen("steps", "w") : NULL;
  double longest = 0;
  while (writes && access("enough", F_OK)) {
    double began = now();
    if (getenv("CALLS")) kedge_checkpoint(k, ++step, 0);
    if (now() - began > longest) longest = now() - began;
    fputc('.', steps), fflush(steps), usleep(1000);
  }
  while (access("enough", F_OK)) usleep(10000);
  if (writes) printf("longest call %.0f ms\n", longest * 1000);
  return kedge_close(k) < 0;
}
