/* SCR, with a partner's copy or XOR, and flushes on a thread. */
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>

#include "job.h"

void backend_open(void) {
  setenv("SCR_JOB_ID", "bench", 1);
  setenv("SCR_USER_NAME", "bench", 1);
  setenv("SCR_PREFIX", setting("STORE"), 1);
  setenv("SCR_CACHE_BASE", setting("CACHE"), 1);
  setenv("SCR_CNTL_BASE", "/dev/shm", 1);
  setenv("SCR_CACHE_BYPASS", "0", 1);
  setenv("SCR_COPY_TYPE", number("XOR") ? "XOR" : "PARTNER", 1);
  /* With room for a third, a flush in progress does not block later checkpoints. */
  setenv("SCR_CACHE_SIZE", number("DRAIN_RATE") ? "3" : "2", 1);
  setenv("SCR_FLUSH", "0", 1);
  setenv("SCR_FLUSH_ASYNC", "1", 1);
  setenv("SCR_FLUSH_TYPE", "PTHREAD", 1);
  require(SCR_Init() == SCR_SUCCESS, "SCR_Init");
}

static const char *route(const char *dataset) {
  static char path[SCR_MAX_FILENAME];
  char name[2 * SCR_MAX_FILENAME];
  snprintf(name, sizeof name, "%s/%s/rank%d", setting("STORE"), dataset, rank);
  require(SCR_Route_file(name, path) == SCR_SUCCESS, name);
  return path;
}

bool backend_restore(void) {
  char dataset[SCR_MAX_FILENAME];
  int found;
  return SCR_Have_restart(&found, NULL) == SCR_SUCCESS && found && SCR_Start_restart(dataset) == SCR_SUCCESS &&
         SCR_Complete_restart(state_read(route(dataset))) == SCR_SUCCESS;
}

/* SCR syncs the partner's copy, and leaves the rank's own file to the program. */
void backend_checkpoint(void) {
  char dataset[32];
  snprintf(dataset, sizeof dataset, "step%d", (int)progress.checkpoints);
  bool flush = progress.checkpoints == 1 && number("DRAIN_RATE");
  require(SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT | (flush ? SCR_FLAG_OUTPUT : 0)) == SCR_SUCCESS, "SCR_Start_output");
  require(SCR_Complete_output(state_write(route(dataset), true)) == SCR_SUCCESS, "SCR_Complete_output");
}

void backend_before_write(int region) { (void)region; }
bool backend_saved(void) { return true; }
