/* Rank 0 protects and begins an output after a spin-up of 10 steps, and opens it anew for each step. Usage: spun-up-writer SAVE LAST STEP FILE
 * It saves step SAVE, and ends with a save at step LAST. The step after STEP lasts until FILE exists, and rank 0 then makes FILE.written. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char path[4096];

int main(int argc, char **argv) {
  kedge_t *k;
  char written[256];
  int step = 0, rank = atoi(getenv("KEDGE_RANK"));
  if (argc != 5) return 2;
  int save = atoi(argv[1]), last = atoi(argv[2]), slow = atoi(argv[3]) + 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  while (step < last) {
    for (step++; step == slow && access(argv[4], F_OK);) usleep(20000);
    if (!rank && step == 11 && kedge_output_path(k, "history", path, sizeof path)) return puts(kedge_error(k)), 1;
    FILE *out = rank || step < 11 ? NULL : fopen(path, step == 11 ? "w" : "a");
    if (out) fprintf(out, "%d\n", step), fclose(out);
    if (!rank && step == slow) snprintf(written, sizeof written, "%s.written", argv[4]), fclose(fopen(written, "w"));
    if ((step == save || step == last) && (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL))) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
