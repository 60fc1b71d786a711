/* A pipeline, in which rank 1 ends its step only after rank 0 has sent to it. Rank 0 asks for a saved size after its checkpoint call,
 * or with an argument, before it. Each step adds to a region, and the run ends with a restore. */
#include <kedge_mpi.h>
#include <stdio.h>

#define MUST(call) if ((call) < 0) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, step = 0;
  size_t bytes, told = 0;
  char trail[2] = "";
  kedge_t *k;
  kedge_info_t from;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(kedge_open_mpi(&k, "pipeline", MPI_COMM_WORLD));
  MUST(kedge_protect(k, "step", &step, sizeof step));
  MUST(kedge_protect(k, "trail", trail, 1));
  MUST(kedge_restore(k, &from));
  MUST(kedge_protect(k, "trail", trail, from.step + 1));
  if (rank == 1) MPI_Recv(&step, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  else step++;
  if (!rank && from.id && argc > 1) MUST(kedge_saved_size(k, "step", &bytes));
  MUST(kedge_checkpoint(k, step, 0));
  if (!rank) printf("called step %d\n", step), fflush(stdout);
  if (!rank && from.id && argc == 1) MUST(kedge_saved_size(k, "trail", &told));
  if (!rank) MPI_Send(&step, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
  MUST(kedge_wait(k, KEDGE_SAVED, -1, NULL));
  if (kedge_restore(k, NULL) == KEDGE_OK && told == 1) puts("restored other sizes");
  MUST(kedge_probe(k, NULL));
  MUST(kedge_restore(k, NULL));
  MUST(kedge_close(k));
  MPI_Finalize();
  return 0;
}
