/* Rank 1 appends its launch's number to an output, by path, until $GATES/enough exists. Each launch first saves a step. */
#include <stdlib.h>
#include <unistd.h>

#include "../../lib/programs/output_path.h"

static char path[4096], gate[4096];

static void append(const char *to, const char *text) {
  FILE *out = *to ? fopen(to, "a") : NULL;
  if (out) fprintf(out, "%s\n", text), fclose(out);
}

int main(void) {
  kedge_t *k;
  char count[4096];
  int step = 0, writes = atoi(getenv("KEDGE_RANK")) == 1;
  snprintf(gate, sizeof gate, "%s/enough", getenv("GATES"));
  snprintf(count, sizeof count, "%s/tries-%s", getenv("GATES"), getenv("KEDGE_LAUNCH"));
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || (writes && kedge_output_path(k, "history", path, sizeof path)) || kedge_restore(k, NULL) < 0)
    return puts(kedge_error(k)), 1;
  append(path, "saved");
  if (kedge_checkpoint(k, ++step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 60, NULL)) return puts(kedge_error(k)), 1;
  for (; access(gate, F_OK); usleep(50000))
    if (writes) append(path, getenv("KEDGE_LAUNCH")), append(count, "");
  return kedge_close(k) < 0;
}
