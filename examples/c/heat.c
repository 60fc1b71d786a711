/* Heat spreads around a ring that is split over the ranks. Usage: heat STEPS [CELLS_PER_RANK] */
#include <inttypes.h>
#include <kedge_mpi.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "%s\n", kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1)

static void advance(double *u, long n, int rank, int size) {
  int left = (rank + size - 1) % size, right = (rank + 1) % size;
  MPI_Sendrecv(&u[1], 1, MPI_DOUBLE, left, 0, &u[n + 1], 1, MPI_DOUBLE, right, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  MPI_Sendrecv(&u[n], 1, MPI_DOUBLE, right, 0, &u[0], 1, MPI_DOUBLE, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  double before = u[0];
  for (long i = 1; i <= n; i++) {
    double here = u[i];
    u[i] += 0.1 * (before - 2 * here + u[i + 1]);
    before = here;
  }
}

static uint64_t digest(const double *u, long n) {
  uint64_t hash = 0, bits;
  for (long i = 1; i <= n; i++) {
    memcpy(&bits, &u[i], sizeof bits);
    hash = (hash ^ bits) * 0x100000001b3;
  }
  MPI_Allreduce(MPI_IN_PLACE, &hash, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
  return hash;
}

int main(int argc, char **argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  long step = 0, steps = argc > 1 ? atol(argv[1]) : 1000, n = argc > 2 ? atol(argv[2]) : 100000;
  double *u = calloc(n + 2, sizeof *u);
  if (!u) MPI_Abort(MPI_COMM_WORLD, 1);
  for (long i = 1; i <= n; i++) u[i] = (rank * n + i) % 977;

  kedge_t *k;
  kedge_info_t from;
  MUST(kedge_open_mpi(&k, "heat", MPI_COMM_WORLD) == KEDGE_OK);
  MUST(kedge_protect(k, "u", u + 1, n * sizeof *u) == KEDGE_OK);
  MUST(kedge_restore(k, &from) >= 0);
  step = from.step;

  if (rank == 0) printf("starting at step %ld\n", step);
  while (step < steps) {
    advance(u, n, rank, size);
    step++;
    if (step % 100 == 0 && step < steps) MUST(kedge_checkpoint(k, step, 0) >= 0);
  }
  MUST(kedge_checkpoint(k, step, KEDGE_REQUIRED) == KEDGE_OK);
  MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL) == KEDGE_OK);
  kedge_close(k);

  uint64_t hash = digest(u, n);
  if (rank == 0) printf("step %ld digest %016" PRIx64 "\n", step, hash);
  free(u);
  MPI_Finalize();
}
