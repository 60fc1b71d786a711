/* Rank 0 appends each step to a protected output, and every fifth is saved. Usage: paused-appender STEP FILE
 * The step after STEP lasts until FILE exists. Rank 0 then makes FILE.written. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char path[4096];

int main(int argc, char **argv) {
  kedge_t *k;
  char written[256];
  int step = 0, rank = atoi(getenv("KEDGE_RANK")), slow = argc == 3 ? atoi(argv[1]) + 1 : 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (!rank && kedge_output_path(k, "history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  FILE *out = rank ? NULL : fopen(path, "a");
  while (step < 20) {
    for (step++; step == slow && access(argv[2], F_OK);) usleep(20000);
    if (out) fprintf(out, "%d\n", step), fflush(out);
    if (out && step == slow) snprintf(written, sizeof written, "%s.written", argv[2]), fclose(fopen(written, "w"));
    if (step % 5 == 0 && (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL))) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
