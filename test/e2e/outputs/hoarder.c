/* hoarder: writes a header and steps 1 to 20 to the file "own", and the steps to the output "named". It never flushes, and saves every fifth.
 * The first launch is killed at step 12, unless $UNHARMED is set. With $LATE, "own" gets nothing before step 7. */
#include <kedge.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  kedge_t *k;
  char path[4096];
  int step = 0, first = getenv("LATE") ? 7 : 0;
  FILE *own = fopen("own", "w");
  if (!first) fputs("header\n", own);
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_output_path(k, "named", path, sizeof path) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  FILE *named = fopen(path, "a");
  while (step < 20) {
    fprintf(named, "%d\n", ++step);
    if (step >= first) fprintf(own, "%d\n", step);
    if (step == 12 && atoi(getenv("KEDGE_LAUNCH")) == 1 && !getenv("UNHARMED")) raise(SIGKILL);
    if (step % 5 == 0 && (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL))) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
