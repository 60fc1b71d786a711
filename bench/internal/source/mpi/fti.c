/* FTI: level 2 (a partner's copy), or level 4 (the store) for a flush. With
 * BENCH_MODE=heads, one more process on each node does that in the background. */
#include <fti.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "bench.h"

/* The tag with which a head tells its ranks that a checkpoint is finished. */
enum { GENERAL_TAG = 2612 };

static bool heads;

/* FTI records in this file that there is a checkpoint, so a restart keeps it. */
static void write_config(const char *path) {
  int size, nodes = (int)number("NODES");
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  FILE *file = fopen(path, "wx");
  if (!file) return;
  fprintf(file, "[basic]\nhead = %d\nnode_size = %d\ngroup_size = %d\n", heads, size / nodes, nodes);
  fprintf(file, "ckpt_dir = %s\nglbl_dir = %s\nmeta_dir = %s/meta\n", setting("LOCAL"), setting("STORE"), setting("STORE"));
  fprintf(file, "inline_l2 = %d\ninline_l3 = %d\ninline_l4 = %d\n", !heads, !heads, !heads);
  fprintf(file, "ckpt_l1 = 0\nckpt_l2 = 0\nckpt_l3 = 0\nckpt_l4 = 0\nmax_sync_intv = 512\nckpt_io = 1\nverbosity = 3\n");
  fprintf(file, "[restart]\nfailure = 0\nexec_id = none\n");
  fprintf(file, "[advanced]\nblock_size = 1024\ntransfer_size = 16\ngeneral_tag = %d\nlocal_test = 1\n", GENERAL_TAG);
  require(fclose(file) == 0, path);
}

MPI_Comm backend_open(void) {
  char path[PATH_MAX];
  heads = !strcmp(setting("MODE"), "heads");
  snprintf(path, sizeof path, "%s/fti.ini", setting("STORE"));
  write_config(path);
  MPI_Barrier(MPI_COMM_WORLD);
  require(FTI_Init(path, MPI_COMM_WORLD) != FTI_NSCS, "FTI_Init");
  return FTI_COMM_WORLD;
}

void backend_protect(void) {
  for (int i = 0; i < REGIONS; i++)
    require(FTI_Protect(i, regions[i].ptr, regions[i].bytes, FTI_CHAR) == FTI_SCES, "FTI_Protect");
}

bool backend_restore(void) { return FTI_Status() != 0 && FTI_Recover() == FTI_SCES; }

void backend_checkpoint(int step, bool flush) { require(FTI_Checkpoint(step, flush ? 4 : 2) == FTI_DONE, "FTI_Checkpoint"); }

void backend_before_write(int region) { (void)region; }

/* FTI has no call for this, so watch for the head's message and leave it for FTI to receive. */
bool backend_wait(void) {
  for (int finished = !heads; !finished;) {
    MPI_Iprobe(MPI_ANY_SOURCE, GENERAL_TAG, MPI_COMM_WORLD, &finished, MPI_STATUS_IGNORE);
    if (!finished) usleep(1000);
  }
  return true;
}
