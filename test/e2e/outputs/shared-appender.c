/* Every rank appends "STEP RANK" to the file history, and protects it. In the first launch, the ranks hang once step 3 is saved. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char path[4096];

int main(void) {
  kedge_t *k;
  int step = 0, rank = atoi(getenv("KEDGE_RANK"));
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_output_path(k, "history", path, sizeof path) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  FILE *out = fopen(path, "a");
  for (int line = 0; !rank && !step && line < 3000000; line++) fputs("an earlier campaign\n", out);
  fflush(out);
  while (step < 6) {
    /* Each checkpoint with its wait is a barrier, so no rank writes while another restores or takes the file's length. */
    for (int write = 0; write < 3; write++) {
      if (write == 1) fprintf(out, "%d %d\n", ++step, rank), fflush(out);
      if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
    }
    if (step == 3) fclose(fopen("at-3", "w"));
    while (step == 3 && access("go-on", F_OK)) usleep(5000);
  }
  return kedge_close(k) < 0;
}
