/* Does its steps, closes Kedge, and ends with pthread_exit so that a thread which writes a report can finish. */
#include <kedge.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>

static char path[4096];

static void *report(void *name) { return fclose(fopen(name, "w")), NULL; }

int main(void) {
  static int step;
  kedge_t *k;
  int rank = atoi(getenv("KEDGE_RANK")), writes = rank == 0 && !*getenv("CONTROL");
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && kedge_output_path(k, "history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  FILE *out = writes ? fopen(path, "a") : NULL;
  while (step < 3) {
    step++;
    if (out) fprintf(out, "%d\n", step), fflush(out);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
  }
  pthread_t reporter;
  if (kedge_close(k) < 0 || pthread_create(&reporter, NULL, report, rank ? "closed-1" : "closed-0")) return 1;
  pthread_exit(NULL);
}
