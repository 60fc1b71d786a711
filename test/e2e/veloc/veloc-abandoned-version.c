/* usage: model LIMIT LAST SETTING. It restarts from the newest version up to LIMIT, or from any with 0, and checkpoints every 10 steps up to LAST.
 * Its state says which setting computed it. It waits for the store after each checkpoint. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  struct { int step, setting; } state = {0};
  MPI_Init(&argc, &argv);
  MUST(VELOC_Init(MPI_COMM_WORLD, ""));
  MUST(VELOC_Mem_protect(0, &state, 1, sizeof state));
  int version = VELOC_Restart_test("state", atoi(argv[1]));
  if (version > 0) MUST(VELOC_Restart("state", version));
  printf("started at step %d of setting %d\n", state.step, state.setting);
  state.setting = atoi(argv[3]);
  while (state.step < atoi(argv[2])) {
    state.step += 10;
    MUST(VELOC_Checkpoint("state", state.step) || VELOC_Checkpoint_wait() || system("kedge drain --wait >/dev/null"));
  }
  MUST(VELOC_Finalize(1));
  MPI_Finalize();
  return 0;
}
