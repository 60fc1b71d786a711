/* VeloC: asynchronous, with its backend as a thread, which is the only way to get
 * its XOR redundancy; no checksums. It flushes by the clock. */
#include <stdlib.h>
#include <veloc.h>

#include "bench.h"

MPI_Comm backend_open(void) {
  setenv("VELOC_MODE", "async", 1);
  setenv("VELOC_THREADED", "true", 1);
  setenv("VELOC_SCRATCH", site_local_dir(), 1);
  setenv("VELOC_SCRATCH_VERSIONS", setting("KEEP"), 1);
  setenv("VELOC_LOG_PREFIX", setting("LOCAL"), 1);
  /* The backend must be able to hold a request from every rank of its node. */
  setenv("VELOC_MAX_PARALLELISM", "1024", 1);
  if (number("STORE_RATE") > 0) {
    setenv("VELOC_PERSISTENT", setting("STORE"), 1);
    setenv("VELOC_PERSISTENT_INTERVAL", setting("FLUSH_SECONDS"), 1);
  }
  require(VELOC_Init(MPI_COMM_WORLD, "") == VELOC_SUCCESS, "VELOC_Init");
  return MPI_COMM_WORLD;
}

void backend_protect(void) {
  for (int i = 0; i < REGIONS; i++) VELOC_Mem_protect(i, regions[i].ptr, regions[i].bytes, 1);
}

/* The newest version that VeloC offers may be half written. */
bool backend_restore(void) {
  for (int version = VELOC_Restart_test("bench", 0); version > 0; version = VELOC_Restart_test("bench", version - 1))
    if (everywhere(VELOC_Restart("bench", version) == VELOC_SUCCESS)) return true;
  return false;
}

/* VELOC_Checkpoint would first wait for a flush in progress, so with a store the calls are made one by one. */
void backend_checkpoint(int step, bool flush) {
  (void)flush;
  if (number("STORE_RATE") == 0 && strcmp(setting("MODE"), "phases"))
    require(VELOC_Checkpoint("bench", step) == VELOC_SUCCESS, "VELOC_Checkpoint");
  else
    require(!VELOC_Checkpoint_begin("bench", step) && !VELOC_Checkpoint_mem() && !VELOC_Checkpoint_end(1), "VELOC_Checkpoint_*");
}

void backend_before_write(int region) { (void)region; }
bool backend_wait(void) { return VELOC_Checkpoint_wait() == VELOC_SUCCESS; }
