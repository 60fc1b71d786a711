/* usage: own-counters CONFIG ROUNDS. A VeloC program whose "ocean" has the step for its version, while "ice" and "air" count their calls. With CONTROL=1 all have the step. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

int main(int argc, char **argv) {
  const char *names[] = {"ocean", "ice", "air"};
  int round = 0, at[3];
  MPI_Init(&argc, &argv);
  if (argc < 3 || VELOC_Init(MPI_COMM_WORLD, argv[1]) || VELOC_Mem_protect(0, &round, 1, sizeof round)) return 2;
  static char noise[1 << 20];
  for (size_t i = 0; i < sizeof noise; i++) noise[i] = rand();
  VELOC_Mem_protect(1, noise, 1, sizeof noise);
  for (int n = 0; n < 3; n++)
    if ((at[n] = VELOC_Restart_test(names[n], 0)) > 0 && VELOC_Restart(names[n], at[n])) return 2;
  printf("started at round %d with %d %d %d\n", round, at[0], at[1], at[2]);
  while (round < atoi(argv[2])) {
    round++;
    for (int n = 0; n < 3; n++)
      if (VELOC_Checkpoint(names[n], n && !getenv("CONTROL") ? round : 100 * round) || VELOC_Checkpoint_wait()) return 2;
    printf("saved round %d\n", round);
    if (getenv("OCEAN_LAST") && round == atoi(argv[2]) && (VELOC_Checkpoint("ocean", 100 * round + 50) || VELOC_Checkpoint_wait())) return 2;
  }
  VELOC_Finalize(0);
  return MPI_Finalize();
}
