/* FTI at level 2, a partner's copy, in the call: its helper processes would each need a core. It has no store here,
 * since the job would wait for all of the flush. */
#include <fti.h>
#include <limits.h>
#include <stdio.h>

#include "job.h"

/* FTI records in this file that there is a checkpoint, so a restart keeps it. */
static void write_config(const char *path) {
  FILE *file = fopen(path, "wx");
  if (!file) return;
  fprintf(file, "[basic]\nhead = 0\nnode_size = %d\ngroup_size = %d\n", node_ranks, size / node_ranks);
  fprintf(file, "ckpt_dir = %s\nglbl_dir = %s\nmeta_dir = %s/meta\n", setting("CACHE"), setting("STORE"), setting("STORE"));
  fputs("inline_l2 = 1\ninline_l3 = 1\ninline_l4 = 1\nckpt_l1 = 0\nckpt_l2 = 0\nckpt_l3 = 0\nckpt_l4 = 0\n"
        "max_sync_intv = 512\nckpt_io = 1\nverbosity = 3\n[restart]\nfailure = 0\nexec_id = none\n"
        "[advanced]\nblock_size = 1024\ntransfer_size = 16\nlocal_test = 0\n", file);
  require(fclose(file) == 0, path);
}

void backend_open(void) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/fti.ini", setting("STORE"));
  write_config(path);
  MPI_Barrier(MPI_COMM_WORLD);
  require(FTI_Init(path, MPI_COMM_WORLD) != FTI_NSCS, "FTI_Init");
  for (int i = 0; i < REGIONS; i++) require(FTI_Protect(i, regions[i].ptr, regions[i].bytes, FTI_CHAR) == FTI_SCES, "FTI_Protect");
}

bool backend_restore(void) { return FTI_Status() != 0 && FTI_Recover() == FTI_SCES; }
void backend_checkpoint(void) { require(FTI_Checkpoint((int)progress.checkpoints, 2) == FTI_DONE, "FTI_Checkpoint"); }
void backend_before_write(int region) { (void)region; }
bool backend_saved(void) { return true; }
