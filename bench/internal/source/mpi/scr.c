/* SCR: cached in memory, with the redundancy scheme in BENCH_MODE, and flushes on a thread. */
#include <scr.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "bench.h"

static int rank;

/* Only Kedge's libscr has this mode. */
static bool no_wait(void) { return !strcmp(setting("MODE"), "nowait"); }

MPI_Comm backend_open(void) {
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setenv("SCR_JOB_ID", "bench", 1);
  setenv("SCR_USER_NAME", "bench", 1);
  setenv("SCR_PREFIX", setting("STORE"), 1);
  /* SCR needs the cache to have the same name on every node. */
  require(chdir(site_local_dir()) == 0, site_local_dir());
  setenv("SCR_CACHE_BASE", "/proc/self/cwd", 1);
  setenv("SCR_CNTL_BASE", "/proc/self/cwd", 1);
  setenv("SCR_CACHE_BYPASS", "0", 1);
  setenv("SCR_COPY_TYPE", setting("MODE"), 1);
  /* With room for a third, a flush in progress does not block the next two checkpoints. */
  setenv("SCR_CACHE_SIZE", number("STORE_RATE") > 0 ? "3" : "2", 1);
  setenv("SCR_FLUSH", "0", 1);
  setenv("SCR_FLUSH_ASYNC", "1", 1);
  setenv("SCR_FLUSH_TYPE", "PTHREAD", 1);
  if (no_wait()) setenv("SCR_KEDGE_WAIT", "0", 1);
  require(SCR_Init() == SCR_SUCCESS, "SCR_Init");
  return MPI_COMM_WORLD;
}

void backend_protect(void) {}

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
  while (SCR_Have_restart(&found, NULL) == SCR_SUCCESS && found) {
    SCR_Start_restart(dataset);
    if (SCR_Complete_restart(read_state(route(dataset))) == SCR_SUCCESS) return true;
  }
  return false;
}

void backend_checkpoint(int step, bool flush) {
  char dataset[32];
  snprintf(dataset, sizeof dataset, "step%d", step);
  require(SCR_Start_output(dataset, SCR_FLAG_CHECKPOINT | (flush ? SCR_FLAG_OUTPUT : 0)) == SCR_SUCCESS, "SCR_Start_output");
  require(SCR_Complete_output(write_state(route(dataset), false)) == SCR_SUCCESS, "SCR_Complete_output");
}

void backend_before_write(int region) { (void)region; }

/* SCR has no wait, but nothing can be dropped until the latest checkpoint is saved. */
bool backend_wait(void) { return !no_wait() || SCR_Drop("nothing") == SCR_SUCCESS; }
