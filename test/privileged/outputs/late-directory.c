/* Rank 1 protects out/history before its restore, and makes the directory when it first writes, after a spin-up. The first launch waits in that. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static char path[4096];

static void touch(const char *name) { fclose(fopen(name, "w")); }
static void await(const char *name) {
  while (access(name, F_OK)) usleep(5000);
}

int main(void) {
  kedge_t *k;
  int step = 0, first = atoi(getenv("KEDGE_LAUNCH")) == 1, writes = atoi(getenv("KEDGE_RANK")) == 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && kedge_output_path(k, "out/history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  if (writes && first) touch("spinning-up");
  if (first) await("old-goes-on");
  while (step < 4) {
    step++;
    if (writes && step == 1) mkdir("out", 0777);
    FILE *out = writes ? fopen(path, step == 1 ? "w" : "a") : NULL;
    if (out) fprintf(out, "%d\n", step), fclose(out);
    if (writes && first) touch("written");
    if (first) await("never"); /* for the other ranks */
    if (writes && step == 3) touch("at-3");
    if (step == 3) await("new-goes-on");
  }
  if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
  return kedge_close(k) < 0;
}
