/* usage: model LAST HOW. A VeloC program with the names "ocean" and "ice", which saves both every 20 steps up to LAST.
 * HOW=shared: both have the step for their version, and it restarts from the newest version that both have.
 * HOW=own: "ice" counts its own calls.   HOW=one: there is only "ocean". */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) printf("failed: %s\n", #call), fflush(stdout), MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int step = 0, last = atoi(argv[1]), own = !strcmp(argv[2], "own"), one = !strcmp(argv[2], "one");
  MPI_Init(&argc, &argv);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, &step, 1, sizeof step));
  int ocean = VELOC_Restart_test("ocean", 0), ice = one ? ocean : VELOC_Restart_test("ice", 0);
  printf("the newest versions are ocean %d and ice %d\n", ocean, ice), fflush(stdout);
  if (!own) ocean = ice = ocean < ice ? ocean : ice;
  if (ice > 0 && !one) MUST(VELOC_Restart("ice", ice));
  if (ocean > 0) MUST(VELOC_Restart("ocean", ocean));
  printf("resumed from step %d\n", step);
  while (step < last) {
    step += 20;
    MUST(VELOC_Checkpoint("ocean", step));
    if (!one) MUST(VELOC_Checkpoint("ice", own ? step / 20 : step));
    MUST(VELOC_Checkpoint_wait());
    if (system("kedge drain --wait >/dev/null")) return 2; /* the store keeps up, as with minutes between checkpoints */
  }
  MUST(VELOC_Finalize(1));
  return MPI_Finalize();
}
