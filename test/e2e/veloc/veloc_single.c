/* A VeloC program without MPI, which routes a new file at each version. It restarts, prints what it read, and takes STEPS versions.
 *
 *   veloc_single STEPS [die]     with die, it is killed once its last file is at its original path */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "veloc.h"

static void must(int code) {
  if (code != VELOC_SUCCESS) exit(3);
}

static FILE *routed(int version, const char *mode) {
  char name[64], path[VELOC_MAX_NAME];
  sprintf(name, "state%d", version);
  must(VELOC_Route_file(name, path));
  return fopen(path, mode);
}

int main(int argc, char **argv) {
  int step = 0;
  setlinebuf(stdout);
  must(VELOC_Init_single(0, ""));
  int version = VELOC_Restart_test("model", 0);
  if (version > 0) {
    must(VELOC_Restart_begin("model", version));
    FILE *file = routed(version, "r");
    must(VELOC_Restart_end(file && fscanf(file, "%d", &step) == 1));
  }
  printf("step %d from version %d\n", step, version);
  for (int last = step + atoi(argv[1]); step++ < last;) {
    must(VELOC_Checkpoint_begin("model", step));
    FILE *file = routed(step, "w");
    must(VELOC_Checkpoint_end(file && fprintf(file, "%d\n", step) > 0 && fclose(file) == 0));
  }
  while (argc > 2 && VELOC_Checkpoint_finished() != VELOC_SUCCESS) usleep(10000);
  if (argc > 2) raise(SIGKILL);
  must(VELOC_Finalize(1));
}
