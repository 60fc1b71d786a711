/* VeloC: asynchronous, with its backend as a thread, which is the only way to get its XOR. It has no store here, since
 * it could not say that a checkpoint is saved until that was flushed too. */
#define _GNU_SOURCE
#include <sched.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <veloc.h>

#include "job.h"

static bool opened;

/* VeloC's threads ask for the whole machine. They get their node, which is all that mpirun's daemon has. */
int sched_setaffinity(pid_t pid, size_t bytes, const cpu_set_t *cores) {
  cpu_set_t node;
  if (opened && sched_getaffinity(getppid(), sizeof node, &node) == 0) cores = &node, bytes = sizeof node;
  return (int)syscall(SYS_sched_setaffinity, pid, bytes, cores);
}

void backend_open(void) {
  opened = true;
  setenv("VELOC_MODE", "async", 1);
  setenv("VELOC_THREADED", "true", 1);
  setenv("VELOC_SCRATCH", setting("CACHE"), 1);
  setenv("VELOC_SCRATCH_VERSIONS", "2", 1);
  setenv("VELOC_MAX_PARALLELISM", "1024", 1); /* a request from every rank of the node */
  require(VELOC_Init(MPI_COMM_WORLD, "") == VELOC_SUCCESS, "VELOC_Init");
  for (int i = 0; i < REGIONS; i++) VELOC_Mem_protect(i, regions[i].ptr, regions[i].bytes, 1);
}

bool backend_restore(void) {
  int version = VELOC_Restart_test("bench", 0);
  return version > 0 && VELOC_Restart("bench", version) == VELOC_SUCCESS;
}

void backend_checkpoint(void) { require(VELOC_Checkpoint("bench", (int)progress.checkpoints) == VELOC_SUCCESS, "VELOC_Checkpoint"); }
void backend_before_write(int region) { (void)region; }
bool backend_saved(void) { return VELOC_Checkpoint_finished() == VELOC_SUCCESS; }
