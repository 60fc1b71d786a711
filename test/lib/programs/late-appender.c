/* Rank 1 appends each step to a protected output. The first launch stalls after step 3 until the second has restored, which then gives it time for step 4. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char path[4096];

static void touch(const char *name) { fclose(fopen(name, "w")); }

int main(void) {
  kedge_t *k;
  int step = 0, first = atoi(getenv("KEDGE_LAUNCH")) == 1, writes = atoi(getenv(getenv("KEDGE_RANK") ? "KEDGE_RANK" : "SLURM_PROCID")) == 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && kedge_output_path(k, "history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  FILE *out = writes ? fopen(path, "a") : NULL;
  if (writes && !first) touch("restored");
  for (int i = 0; !first && i < 100 && access("appended", F_OK); i++) usleep(50000);
  while (step < 6) {
    step++;
    if (out && getenv("REOPEN")) out = freopen(path, "a", out);
    if (out) fprintf(out, "%d\n", step), fflush(out);
    if (writes && first && step == 4) touch("appended");
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
    if (writes && step == 3) touch("at-3");
    while (step == 3 && access("restored", F_OK)) usleep(5000);
  }
  return kedge_close(k) < 0;
}
