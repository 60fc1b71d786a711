/* The loop of VeloC's own manual (docs/api.rst), and a crash in the first launch at the iteration argv[1]. */
#include <assert.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

int main(int argc, char **argv) {
  int i, rank;
  double h = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  assert(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg") == VELOC_SUCCESS);
  VELOC_Mem_protect(0, &i, 1, sizeof i);
  VELOC_Mem_protect(1, &h, 1, sizeof h);
  int v = VELOC_Restart_test("heatdis", 0);
  if (v > 0) assert(VELOC_Restart("heatdis", v) == VELOC_SUCCESS);
  else i = 0;
  while (i < 35) {
    h = i;
    if (i % 10 == 0) assert(VELOC_Checkpoint("heatdis", i) == VELOC_SUCCESS);
    if (i == atoi(argv[1]) && atoi(getenv("KEDGE_LAUNCH")) == 1) {
      assert(VELOC_Checkpoint_wait() == VELOC_SUCCESS);
      MPI_Barrier(MPI_COMM_WORLD);
      raise(SIGKILL);
    }
    i++;
  }
  assert(VELOC_Finalize(1) == VELOC_SUCCESS);
  if (!rank) printf("result %g\n", h);
  MPI_Finalize();
}
