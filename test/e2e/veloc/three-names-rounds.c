/* usage: three-names-rounds CONFIG. Writes three names in each of 6 rounds, and stops at the first that is not saved. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

int main(int argc, char **argv) {
  const char *names[] = {"ocean", "ice", "air"};
  static char noise[1 << 20];
  int rank;
  MPI_Init(&argc, &argv), MPI_Comm_rank(MPI_COMM_WORLD, &rank), setvbuf(stdout, NULL, _IOLBF, 0);
  if (argc < 2 || VELOC_Init(MPI_COMM_WORLD, argv[1]) || VELOC_Mem_protect(0, noise, 1, sizeof noise)) return 2;
  VELOC_Restart_test(names[0], 0);
  for (int round = 1; round <= 6; round++)
    for (int n = 0; n < 3; n++) {
      for (size_t i = 0; i < sizeof noise; i++) noise[i] = rand();
      int rc = VELOC_Checkpoint(names[n], round) || VELOC_Checkpoint_wait();
      if (!rank) printf("%s %s %d\n", rc ? "missed" : "saved", names[n], round);
      if (rc) return MPI_Finalize();
    }
  return MPI_Finalize();
}
