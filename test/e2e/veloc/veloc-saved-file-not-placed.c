/* A VeloC program that writes "state.RANK" at steps 1 to 3. Its first launch dies after step 3, once the file "saved" exists.
 * With an argument, it calls VELOC_Checkpoint_wait before that. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, step = 0;
  char name[32], path[VELOC_MAX_NAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  snprintf(name, sizeof name, "state.%d", rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  int version = VELOC_Restart_test("state", 0);
  if (version > 0) {
    MUST(VELOC_Restart_begin("state", version));
    MUST(VELOC_Route_file(name, path));
    MUST(VELOC_Restart_end(fscanf(fopen(path, "r"), "%d", &step) == 1));
  }
  if (!rank) printf("started at step %d\n", step), fflush(stdout);
  while (step++ < 3) {
    MUST(VELOC_Checkpoint_begin("state", step));
    MUST(VELOC_Route_file(name, path));
    FILE *file = fopen(path, "w");
    fprintf(file, "%d\n", step);
    MUST(VELOC_Checkpoint_end(!fclose(file)));
  }
  if (argc > 1) MUST(VELOC_Checkpoint_wait());
  MPI_Barrier(MPI_COMM_WORLD);
  if (version <= 0) {
    fclose(fopen("computing", "w"));
    while (access("saved", F_OK)) usleep(10000);
    raise(SIGKILL);
  }
  MUST(VELOC_Finalize(1));
  MPI_Finalize();
  return 0;
}
