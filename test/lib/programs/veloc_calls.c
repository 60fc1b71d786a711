/* A VeloC program that makes the calls that its arguments name, and ends with status 3 if one fails.
 * "restart:NAME" restarts from the newest version, "save:NAME:N" checkpoints memory, and "write:NAME:N" routes the file NAME.RANK.
 * "restart:NAME:N" takes the newest up to N, "test:NAME" only asks for the newest, and "spoil:NAME:N" reports a checkpoint as not valid.
 * "offered:NAME:N" fails unless N is the newest, or is -1 and there is none.
 * "exactly:NAME:N" restarts from version N without asking. "holds:N" fails unless the memory is that of a "save" of version N.
 * "wait" waits for the last of those, and "drain" until it is durable. "crash" waits until Kedge has saved it, by polling, and ends the process. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "veloc.h"

#define MUST(call) if ((call) != VELOC_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 3)

int main(int argc, char **argv) {
  int rank, step = 0, version;
  char name[64], own[80], path[VELOC_MAX_NAME];
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MUST(VELOC_Init(MPI_COMM_WORLD, "veloc.cfg"));
  MUST(VELOC_Mem_protect(0, &step, 1, sizeof step));
  for (char **call = argv + 1; *call; call++) {
    if (sscanf(*call, "restart:%63[^:]:%d", name, &version) == 2) {
      MUST(VELOC_Restart(name, VELOC_Restart_test(name, version)));
    } else if (sscanf(*call, "exactly:%63[^:]:%d", name, &version) == 2) {
      MUST(VELOC_Restart(name, version));
    } else if (sscanf(*call, "holds:%d", &version) == 1) {
      MUST(step - version);
    } else if (sscanf(*call, "test:%63s", name) == 1) {
      VELOC_Restart_test(name, 0);
    } else if (sscanf(*call, "offered:%63[^:]:%d", name, &version) == 2) {
      int offered = VELOC_Restart_test(name, 0);
      if (offered != version) fprintf(stderr, "version %d of %s is offered\n", offered, name), MPI_Abort(MPI_COMM_WORLD, 3);
    } else if (sscanf(*call, "spoil:%63[^:]:%d", name, &version) == 2) {
      MUST(VELOC_Checkpoint_begin(name, version));
      VELOC_Checkpoint_end(0);
    } else if (sscanf(*call, "restart:%63s", name) == 1) {
      MUST(VELOC_Restart(name, VELOC_Restart_test(name, 0)));
    } else if (sscanf(*call, "save:%63[^:]:%d", name, &step) == 2) {
      MUST(VELOC_Checkpoint(name, step));
    } else if (sscanf(*call, "write:%63[^:]:%d", name, &version) == 2) {
      snprintf(own, sizeof own, "%s.%d", name, rank);
      MUST(VELOC_Checkpoint_begin(name, version));
      MUST(VELOC_Route_file(own, path));
      FILE *file = fopen(path, "w");
      fprintf(file, "%d\n", version);
      MUST(VELOC_Checkpoint_end(!fclose(file)));
    } else if (!strcmp(*call, "wait")) {
      MUST(VELOC_Checkpoint_wait());
    } else if (!strcmp(*call, "drain")) {
      MUST(VELOC_Checkpoint_wait());
      MUST(rank ? 0 : system("kedge drain --wait >/dev/null"));
      MPI_Barrier(MPI_COMM_WORLD);
    } else {
      while (VELOC_Checkpoint_finished() != VELOC_SUCCESS) usleep(10000);
      MPI_Finalize();
      _exit(0);
    }
  }
  MUST(VELOC_Finalize(1));
  MPI_Finalize();
  return 0;
}
