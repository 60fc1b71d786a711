/* usage: model NAME:VERSION... A VeloC program that writes those checkpoints, and lets the store keep up. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) printf("failed: %s\n", #call), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int version = 0;
  char name[100];
  MPI_Init(&argc, &argv);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, &version, 1, sizeof version));
  for (char **w = argv + 1; *w && sscanf(*w, "%99[^:]:%d", name, &version) == 2; w++) {
    MUST(VELOC_Checkpoint(name, version));
    MUST(VELOC_Checkpoint_wait());
    if (system("kedge drain --wait >/dev/null")) return 2;
  }
  MUST(VELOC_Finalize(1));
  return MPI_Finalize();
}
