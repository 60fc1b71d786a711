/* A VeloC program in file mode, whose state is its step. It routes state.RANK at every step, and rank 1 dies while it writes step 4.
 * With "numbered", each version has a file of its own. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#include <veloc.h>

static void must(int code) {
  if (code != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3);
}

int main(int argc, char **argv) {
  char original[64], path[VELOC_MAX_NAME];
  int rank, step = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  must(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  int version = VELOC_Restart_test("model", 0);
  if (!strcmp(argv[1], "resume")) {
    if (version > 0) {
      must(VELOC_Restart_begin("model", version));
      must(VELOC_Route_file("state", path));
      FILE *f = fopen(path, "r");
      must(VELOC_Restart_end(f && fscanf(f, "%d", &step) == 1));
    }
    printf("rank %d version %d step %d\n", rank, version, step);
    VELOC_Finalize(0);
    return MPI_Finalize();
  }
  for (step = 1; step <= 4; step++) {
    MPI_Barrier(MPI_COMM_WORLD);
    sprintf(original, "state.%d.%d", rank, strcmp(argv[1], "numbered") ? 0 : step);
    must(VELOC_Checkpoint_begin("model", step));
    must(VELOC_Route_file(original, path));
    FILE *f = fopen(path, "w");
    if (step == 4 && rank == 1) {
      while (access("rank0.done", F_OK)) usleep(10000);
      raise(SIGKILL);
    }
    must(VELOC_Checkpoint_end(f && fprintf(f, "%d\n", step) > 0 && !fclose(f)));
  }
  fclose(fopen("rank0.done", "w"));
  pause();
}
