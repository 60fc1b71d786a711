/* Each rank checkpoints a field, and at once receives its neighbour's into it. */
#include <stdlib.h>

#include "kedge_mpi.h"

enum { WORDS = 1 << 20 };

int main(int argc, char **argv) {
  int rank, size;
  kedge_t *k;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  if (argc > 1 && rank == 1) setenv("KEDGE_MAX_STALL", argv[1], 1);
  int code = kedge_open_mpi(&k, "ring", MPI_COMM_WORLD);
  uint64_t *field = malloc(WORDS * sizeof *field), *out = malloc(WORDS * sizeof *out);
  if (!code) code = kedge_protect(k, "field", field, WORDS * sizeof *field);
  for (uint64_t i = 0; i < WORDS; i++) out[i] = field[i] = (uint64_t)rank << 48 | i;
  for (int step = 1; step <= 2 && !code; step++) {
    code = kedge_checkpoint(k, step, 0);
    MPI_Sendrecv(out, WORDS, MPI_UINT64_T, (rank + 1) % size, 0, field, WORDS, MPI_UINT64_T, (rank + size - 1) % size, 0, MPI_COMM_WORLD,
                 MPI_STATUS_IGNORE);
  }
  unsigned advice;
  if (!code) code = kedge_advise_mpi(k, &advice, MPI_COMM_WORLD);
  if (code) printf("rank %d got %d: %s\n", rank, code, kedge_error(k));
  kedge_close(k);
  return MPI_Finalize();
}
