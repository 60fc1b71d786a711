/* Rank 1 opens a protected output for each step. The first launch waits after step 3, and the second after its restore, for files in $GATES. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char path[4096];

static const char *gate(const char *name) {
  static char path[4096];
  return snprintf(path, sizeof path, "%s/%s", getenv("GATES"), name), path;
}
static void touch(const char *name) { fclose(fopen(gate(name), "w")); }
static void await(const char *name) {
  while (access(gate(name), F_OK)) usleep(5000);
}

int main(void) {
  kedge_t *k;
  int step = 0, first = atoi(getenv("KEDGE_LAUNCH")) == 1, writes = atoi(getenv("KEDGE_RANK")) == 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && kedge_output_path(k, "history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  if (writes && !first) touch("restored");
  if (!first) await("new-goes-on");
  while (step < 6) {
    step++;
    FILE *out = writes ? fopen(path, "a") : NULL;
    if (out) fprintf(out, "%d\n", step), fclose(out);
    if (writes && first && step == 4) touch("appended");
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
    if (writes && first && step == 3) touch("at-3");
    if (first && step == 3) await("old-goes-on");
  }
  return kedge_close(k) < 0;
}
