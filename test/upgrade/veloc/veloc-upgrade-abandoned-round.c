/* Saves "ocean" every 10 steps and "ice" every 30, and restarts both from the newest version of "ice".
 * Each step adds argv[1] to the sum that both hold, and argv[2] is the last step. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

static int rank;

static void save(const char *name, int step) {
  MUST(VELOC_Checkpoint(name, step));
  MUST(VELOC_Checkpoint_wait());
  MUST(rank ? 0 : system("kedge drain --wait >/dev/null")); /* as if the work between two calls took a while */
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
  int sum = 0, rate = atoi(argv[1]), end = atoi(argv[2]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, &sum, 1, sizeof sum));
  int step = VELOC_Restart_test("ice", 0);
  if (step > 0) {
    MUST(VELOC_Restart("ocean", step));
    MUST(VELOC_Restart("ice", step));
  } else {
    step = 0;
  }
  if (!rank) printf("from step %d with sum %d\n", step, sum);
  while (step < end) {
    step += 10, sum += 10 * rate;
    save("ocean", step);
    if (step % 30 == 0) save("ice", step);
  }
  MUST(VELOC_Finalize(1));
  MPI_Finalize();
  return 0;
}
