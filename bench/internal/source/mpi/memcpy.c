/* The floor of a blocking snapshot: a copy into memory that has been touched. It saves nothing. */
#include <stdlib.h>
#include <string.h>

#include "bench.h"

static void *copies[REGIONS];

MPI_Comm backend_open(void) { return MPI_COMM_WORLD; }

void backend_protect(void) {
  /* In the whole job this backend is the run with no checkpoints. */
  if (!strcmp(setting("TASK"), "job")) return;
  for (int i = 0; i < REGIONS; i++) {
    require((copies[i] = malloc(regions[i].bytes)), "out of memory");
    memset(copies[i], 1, regions[i].bytes);
  }
}

bool backend_restore(void) { return false; }

void backend_checkpoint(int step, bool flush) {
  (void)step, (void)flush;
  for (int i = 0; i < REGIONS && copies[i]; i++) memcpy(copies[i], regions[i].ptr, regions[i].bytes);
}

void backend_before_write(int region) { (void)region; }
bool backend_wait(void) { return true; }
