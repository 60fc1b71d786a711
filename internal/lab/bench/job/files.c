/* What a program does with no library: each rank writes and syncs a file in the store, while the job waits. */
#include <limits.h>
#include <stdio.h>

#include "job.h"

static char path[PATH_MAX];

void backend_open(void) { snprintf(path, sizeof path, "%s/rank%d", setting("STORE"), rank); }
bool backend_restore(void) { return state_read(path); }

void backend_checkpoint(void) {
  int64_t began = now_ns();
  require(state_write(path, true), path);
  if (number("DRAIN_RATE")) sleep_until(began + (int64_t)(1e9 * node_ranks * number("BYTES") / number("DRAIN_RATE")));
}

void backend_before_write(int region) { (void)region; }
bool backend_saved(void) { return true; }
