/* With no checkpoint, rank 1 makes the directory of its output anew. The first launch waits after step 1, and the second after step 2. */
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
  int code, step = 0, first = atoi(getenv("KEDGE_LAUNCH")) == 1, writes = atoi(getenv("KEDGE_RANK")) == 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && kedge_output_path(k, "out/history", path, sizeof path)) || (code = kedge_restore(k, NULL)) < 0)
    return puts(kedge_error(k)), 1;
  if (writes && code == KEDGE_NONE && (system(getenv("WIPE")) || kedge_output_path(k, "out/history", path, sizeof path))) return 1;
  while (step < 4) {
    step++;
    FILE *out = writes ? fopen(path, "a") : NULL;
    if (out) fprintf(out, "%d\n", step), fclose(out);
    if (writes && first && step == 2) touch("appended");
    if (step == 2 - first && writes) touch(first ? "at-1" : "at-2");
    if (step == 2 - first) await(first ? "old-goes-on" : "new-goes-on");
  }
  if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
  return kedge_close(k) < 0;
}
