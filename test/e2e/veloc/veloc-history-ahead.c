/* A VeloC program that checkpoints "state" every 10 steps, and writes a history file through VeloC under the name "history",
 * as often as its argument says. It never restarts from that name. Its first launch dies in step 15. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, &step, 1, sizeof step));
  int version = VELOC_Restart_test("state", 0);
  if (version > 0) MUST(VELOC_Restart("state", version));
  if (!rank) printf("started at step %d\n", step), fflush(stdout);
  while (step++ < 20) {
    if (step % atoi(argv[1]) == 0) {
      char name[64], path[VELOC_MAX_NAME];
      snprintf(name, sizeof name, "history.%d.%d", step, rank);
      MUST(VELOC_Checkpoint_begin("history", step));
      MUST(VELOC_Route_file(name, path));
      FILE *file = fopen(path, "w");
      fprintf(file, "%d\n", step);
      MUST(VELOC_Checkpoint_end(!fclose(file)));
    }
    if (step % 10 == 0) MUST(VELOC_Checkpoint("state", step));
    MUST(VELOC_Checkpoint_wait());
    MPI_Barrier(MPI_COMM_WORLD);
    if (step == 15 && atoi(getenv("KEDGE_LAUNCH")) == 1) raise(SIGKILL);
  }
  MUST(VELOC_Finalize(1));
  MPI_Finalize();
  return 0;
}
