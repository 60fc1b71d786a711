/* What a program does with no library: each rank writes a file in the store while the job waits, and rank 0 then names the set.
 * Two sets take turns, so the named one is always whole. */
#include <limits.h>
#include <mpi.h>
#include <stdio.h>

#include "model.h"

static int sets; /* written so far */

static const char *path_of(int set) {
  char name[64];
  snprintf(name, sizeof name, "store/job/rank%d.%d", rank, set % 2);
  return in_rig(name);
}

void backend_open(void) {}

void backend_restore(void) {
  FILE *newest = fopen(in_rig("store/job/newest"), "r");
  if (newest) require(fscanf(newest, "%d", &sets) == 1 && fclose(newest) == 0 && state_read(path_of(sets)), "read the restart files");
}

unsigned backend_advise(void) { return own_advice(); }

void backend_checkpoint(bool last) {
  (void)last;
  require(state_write(path_of(++sets)), "write a restart file");
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank > 0) return;
  const char *next = in_rig("store/job/next");
  FILE *file = fopen(next, "w");
  require(file && fprintf(file, "%d\n", sets) > 0 && fclose(file) == 0 && rename(next, in_rig("store/job/newest")) == 0, next);
}

void backend_close(void) {}
