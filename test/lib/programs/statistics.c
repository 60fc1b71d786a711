/* statistics LAST [DEATH...]: each rank writes a header to ${DIRECTORY}stats.RANK, with four digits, and a row at each step up to LAST. Every fifth is saved.
 * Launch N is killed after the Nth DEATH's row, or with 0 before it restores. $HOW says how the model comes by its file:
 *
 *   path     from Kedge, after the restore
 *   emptied  the same, but it has first begun the file anew under its own name, as a start-up routine would
 *   own      it begins the file anew before it calls Kedge, keeps it open, and never tells Kedge of it */
#include <signal.h>
#include <stdlib.h>
#include <string.h>

#include "output_path.h"

static kedge_t *k;

static int check(int code) {
  if (code < 0) puts(kedge_error(k)), exit(1);
  return code;
}

static FILE *begin(const char *path) {
  FILE *out = fopen(path, "w");
  fputs("# step energy\n", out), fflush(out);
  return out;
}

int main(int argc, char **argv) {
  char name[256], path[4096];
  int64_t step = 0, one = 1;
  int launch = atoi(getenv("KEDGE_LAUNCH")), death = 1 + launch < argc ? atoi(argv[1 + launch]) : -1, own = !strcmp(getenv("HOW"), "own");
  snprintf(name, sizeof name, "%sstats.%04d", getenv("DIRECTORY") ? getenv("DIRECTORY") : "", atoi(getenv("KEDGE_RANK")));
  FILE *out = strcmp(getenv("HOW"), "path") ? begin(name) : NULL;
  if (out && !own) fclose(out);
  check(kedge_open(&k, NULL)), check(kedge_protect_same(k, "step", &step, "i8", 1, &one, 'C'));
  if (!own) check(kedge_output_path(k, name, path, sizeof path));
  if (!death) raise(SIGKILL);
  int fresh = check(kedge_restore(k, NULL)) == KEDGE_NONE;
  if (!own) out = fresh ? begin(path) : fopen(path, "a");
  while (step < atoi(argv[1])) {
    step++;
    fprintf(out, "%d %*d\n", (int)step, getenv("WIDTH") ? atoi(getenv("WIDTH")) : 0, (int)(step * step)), fflush(out);
    if (step == death) raise(SIGKILL);
    if (step % 5 == 0) check(kedge_checkpoint(k, step, KEDGE_REQUIRED | KEDGE_PIN)), check(kedge_wait(k, KEDGE_SAVED, 60, NULL));
  }
  if (!getenv("NO_CLOSE") && kedge_close(k) < 0) return 1;
  fputs("# the end\n", out); /* flushed only as the program exits */
  return 0;
}
