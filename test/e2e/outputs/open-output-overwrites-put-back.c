/* Appends each step up to its first argument to a protected output, and pins it. With "early" it opens the file and seeks to its end before the restore, and otherwise after it. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

static char path[4096];

int main(int argc, char **argv) {
  kedge_t *k;
  int step = 0, early = argc > 2;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_output_path(k, "history", path, sizeof path)) return puts(kedge_error(k)), 1;
  FILE *out = early ? fopen(path, "r+") : NULL;
  if (early) fseek(out, 0, SEEK_END);
  if (kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
  if (!early) out = fopen(path, "a");
  while (step < atoi(argv[1])) {
    fprintf(out, "%d\n", ++step), fflush(out);
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED | KEDGE_PIN) < 0 || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return puts(kedge_error(k)), 1;
  }
  return kedge_close(k) < 0;
}
