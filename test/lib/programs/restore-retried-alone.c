/* Restores with up to three tries, and gives up if all of them fail. Rank 0 has an output. */
#include <kedge_mpi.h>
#include <stdlib.h>

static char path[4096];

int main(int argc, char **argv) {
  MPI_Init(&argc, &argv);
  int rank, code = -1;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  setvbuf(stdout, NULL, _IOLBF, 0);
  kedge_t *k;
  double u = 0;
  if (kedge_open_mpi(&k, "model", MPI_COMM_WORLD) || kedge_protect(k, "u", &u, sizeof u) || (rank == 0 && kedge_output_path(k, "energy.txt", path, sizeof path))) return 2;
  for (int try = 1; code < 0 && try <= 3; try++) printf("rank %d try %d: %d\n", rank, try, code = kedge_restore(k, NULL));
  if (code < 0) return printf("gave up: %s\n", kedge_error(k)), MPI_Abort(MPI_COMM_WORLD, 1);
  if (code == KEDGE_NONE) {
    FILE *energy = rank == 0 ? fopen(path, "w") : NULL;
    if (energy) fprintf(energy, "%*s\n", getenv("LONG_OUTPUT") ? 200000 : 0, "step 1"), fclose(energy);
    if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, -1, NULL)) return 2;
  }
  MPI_Barrier(MPI_COMM_WORLD);
  puts("finished");
  kedge_close(k);
  return MPI_Finalize();
}
