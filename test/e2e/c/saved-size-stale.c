/* A program whose number of particles changes. One routine loads the newest checkpoint, at the start and after a step has blown up.
 * With an argument, that routine calls kedge_probe first. */
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

#define MUST(ok) if (!(ok)) printf("failed: %s\n", kedge_error(k)), exit(3)

static kedge_t *k;
static double particles[1000];
static size_t count;

static int64_t load(int probe) {
  char path[4096];
  size_t bytes;
  kedge_info_t from;
  if (probe) MUST(kedge_probe(k, NULL) >= 0);
  int found = kedge_saved_size(k, "particles", &bytes);
  MUST(found >= 0 && kedge_restore(k, &from) == found);
  if (found == KEDGE_NONE) return 0;
  MUST(kedge_read_path(k, "particles", path, sizeof path) == KEDGE_OK);
  FILE *file = fopen(path, "r");
  count = fread(particles, sizeof *particles, bytes / sizeof *particles, file);
  fclose(file);
  printf("step %d has %zu particles\n", (int)from.step, count);
  return from.step;
}

int main(int argc, char **argv) {
  char path[4096];
  MUST(kedge_open(&k, NULL) == KEDGE_OK);
  int64_t step = load(argc > 1) + 1;
  count += 100;
  MUST(kedge_write_path(k, "particles", path, sizeof path) == KEDGE_OK);
  FILE *file = fopen(path, "w");
  fwrite(particles, sizeof *particles, count, file);
  fclose(file);
  MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK && kedge_wait(k, KEDGE_DURABLE, -1, NULL) == KEDGE_OK);
  if (step == 2) load(argc > 1);
  return kedge_close(k);
}
