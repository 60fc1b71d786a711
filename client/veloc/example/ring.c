/* Heat on a ring, with a checkpoint every 10 steps through VeloC's interface.
 *
 *   mpicc ring.c -lveloc-client -o ring && kedge init store && kedge run --store store -- mpirun ./ring 1000 */
#include <stdio.h>
#include <stdlib.h>
#include <veloc.h>

enum { CELLS = 1 << 16 };
static double heat[CELLS];

static void check(int code) {
  if (code != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 1);
}

int main(int argc, char **argv) {
  int rank, size, step = 0, steps = argc > 1 ? atoi(argv[1]) : 100;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  for (int i = 0; i < CELLS; i++) heat[i] = (rank + 1) * i % 1009;

  check(VELOC_Init(MPI_COMM_WORLD, argc > 2 ? argv[2] : ""));
  check(VELOC_Mem_protect(0, &step, 1, sizeof step));
  check(VELOC_Mem_protect(1, heat, CELLS, sizeof *heat));
  int version = VELOC_Restart_test("ring", 0);
  if (version > 0) check(VELOC_Restart("ring", version));
  if (rank == 0) printf("start %d\n", step);

  while (step < steps) {
    double upwind = heat[CELLS - 1];
    MPI_Sendrecv_replace(&upwind, 1, MPI_DOUBLE, (rank + 1) % size, 0, (rank + size - 1) % size, 0, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
    for (int i = 0; i < CELLS; i++) upwind = heat[i] += 0.01 * (upwind - heat[i]);
    if (++step % 10 == 0) check(VELOC_Checkpoint("ring", step));
  }

  unsigned long long hash = 0;
  for (size_t i = 0; i < sizeof heat; i++) hash = hash * 1000003 + ((unsigned char *)heat)[i];
  MPI_Allreduce(MPI_IN_PLACE, &hash, 1, MPI_UNSIGNED_LONG_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (rank == 0) printf("hash %016llx\n", hash);
  check(VELOC_Finalize(1));
  return MPI_Finalize();
}
