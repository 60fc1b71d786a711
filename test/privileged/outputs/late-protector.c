/* Rank 1 begins a protected output at step 4. The first launch waits after step 3, and the second after step 5. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char path[4096];

static void touch(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) {
  while (access(name, F_OK)) usleep(5000);
}

int main(void) {
  kedge_t *k;
  int step = 0, first = atoi(getenv("KEDGE_LAUNCH")) == 1, writes = atoi(getenv("KEDGE_RANK")) == 1, early = *getenv("CONTROL");
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && early && kedge_output_path(k, "history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  while (step < 7) {
    step++;
    if (writes && step == 4 && !early && kedge_output_path(k, "history", path, sizeof path)) return puts(kedge_error(k)), 1;
    FILE *out = writes && step >= 4 ? fopen(path, step == 4 ? "w" : "a") : NULL;
    if (out) fprintf(out, "%d\n", step), fclose(out);
    if (writes && first) touch("appended");
    if (writes && step == 5) touch("at-5"), await("new-goes-on");
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
    if (writes && first && step == 3) touch("at-3");
    if (first && step == 3) await("old-goes-on");
  }
  return kedge_close(k) < 0;
}
