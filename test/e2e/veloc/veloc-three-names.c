/* A coupled VeloC program that checkpoints "ocean", "ice" and "air" every 10 steps, and restarts from the newest version that all have.
 * Its first launch dies in step 50, after as many of the three calls as its argument says. It first waits for the store to catch up. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  static const char *const names[] = {"ocean", "ice", "air"};
  int rank, state[3] = {0}, common = 1000, first = atoi(getenv("KEDGE_LAUNCH")) == 1;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  for (int i = 0; i < 3; i++) {
    MUST(VELOC_Region_protect(0, &state[i], 1, sizeof state[i], names[i]));
    int newest = VELOC_Restart_test(names[i], 0);
    if (newest < common) common = newest;
  }
  for (int i = 0; i < 3 && common > 0; i++) MUST(VELOC_Restart(names[i], common));
  if (!rank) printf("started with %d %d %d\n", state[0], state[1], state[2]), fflush(stdout);
  for (int step = state[0] + 10; step <= 60; step += 10)
    for (int i = 0; i < 3; i++) {
      state[i] = step;
      MUST(VELOC_Checkpoint(names[i], step));
      MUST(VELOC_Checkpoint_wait());
      if (!rank && system("kedge drain --wait >/dev/null")) MPI_Abort(MPI_COMM_WORLD, 4);
      MPI_Barrier(MPI_COMM_WORLD);
      if (first && step == 50 && i + 1 == atoi(argv[1])) raise(SIGKILL);
    }
  MUST(VELOC_Finalize(1));
  MPI_Finalize();
  return 0;
}
