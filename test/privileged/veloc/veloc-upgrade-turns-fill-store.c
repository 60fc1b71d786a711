/* A VeloC program that saves 4 MiB of noise under two names in turn, from the first step to the last that its arguments give.
 * It waits up to 15 s for each checkpoint to be durable, and ends with status 4 if one is not. */
#include <mpi.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

static long state[1 << 19];

int main(int argc, char **argv) {
  const char *names[] = {"even", "odd"};
  int first = atoi(argv[1]), last = atoi(argv[2]);
  MPI_Init(&argc, &argv);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, state, 1, sizeof state));
  if (first > 1) MUST(VELOC_Restart(names[(first - 1) % 2], first - 1));
  for (int step = first; step <= last; step++) {
    srand48(step);
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32) ^ mrand48();
    MUST(VELOC_Checkpoint(names[step % 2], step));
    MUST(VELOC_Checkpoint_wait());
    if (system("timeout 15 kedge drain --wait")) MPI_Abort(MPI_COMM_WORLD, 4);
  }
  MUST(VELOC_Finalize(0));
  MPI_Finalize();
  return 0;
}
