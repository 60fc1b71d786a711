/* Each rank saves 64 MiB in each of five VeloC checkpoints, after a restart that checks every byte. Usage: model memory|file.
 * It prints the restart's time and the mean pause. */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <veloc.h>

#define MUST(ok) if (!(ok)) fprintf(stderr, "failed: %s\n", #ok), MPI_Abort(MPI_COMM_WORLD, 1)
enum { CELLS = 8 << 20, STEPS = 5 };
static double state[CELLS];

static int pass_file(int rank, int writing) {
  char name[32], path[VELOC_MAX_NAME];
  sprintf(name, "restart.%d", rank);
  FILE *file = VELOC_Route_file(name, path) == VELOC_SUCCESS ? fopen(path, writing ? "w" : "r") : NULL;
  return file && (writing ? fwrite(state, sizeof state, 1, file) : fread(state, sizeof state, 1, file)) == 1 && !fclose(file);
}

int main(int argc, char **argv) {
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(argc == 2);
  int by_file = !strcmp(argv[1], "file");

  double began = MPI_Wtime(), paused = 0;
  MUST(VELOC_Init(MPI_COMM_WORLD, "") == VELOC_SUCCESS);
  if (!by_file) MUST(VELOC_Mem_protect(0, state, CELLS, sizeof *state) == VELOC_SUCCESS);
  int step = VELOC_Restart_test("model", 0);
  if (step <= 0) step = 0;
  else if (by_file) { MUST(VELOC_Restart_begin("model", step) == VELOC_SUCCESS && pass_file(rank, 0) && VELOC_Restart_end(1) == VELOC_SUCCESS); }
  else MUST(VELOC_Restart("model", step) == VELOC_SUCCESS);
  double restart = MPI_Wtime() - began;
  for (long i = 0; i < CELLS; i++) MUST(state[i] == step * (rank + i / 7.0));

  for (int round = 0; round < STEPS; round++) {
    step++;
    for (long i = 0; i < CELLS; i++) state[i] = step * (rank + i / 7.0);
    began = MPI_Wtime();
    if (by_file) { MUST(VELOC_Checkpoint_begin("model", step) == VELOC_SUCCESS && pass_file(rank, 1) && VELOC_Checkpoint_end(1) == VELOC_SUCCESS); }
    else MUST(VELOC_Checkpoint("model", step) == VELOC_SUCCESS);
    paused += MPI_Wtime() - began;
    MUST(VELOC_Checkpoint_wait() == VELOC_SUCCESS);
  }
  MUST(VELOC_Finalize(1) == VELOC_SUCCESS);
  if (!rank) printf("step %d restart %.0f pause %.0f", step, restart * 1e3, paused * 1e3 / STEPS);
  MPI_Finalize();
}
