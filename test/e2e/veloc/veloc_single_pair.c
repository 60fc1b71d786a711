/* Two VeloC processes without MPI, which route a new file at each version. Each restarts, prints what it read, and takes STEPS versions.
 *
 *   veloc_single_pair STEPS [die]     with die, both are killed once process 0 has seen the last version saved, while process 1 computes */
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "veloc.h"

static int id;

static void must(int code) {
  if (code != VELOC_SUCCESS) exit(3);
}

static FILE *routed(int version, const char *mode) {
  char name[64], path[VELOC_MAX_NAME];
  sprintf(name, "state%d.%d", version, id);
  must(VELOC_Route_file(name, path));
  return fopen(path, mode);
}

int main(int argc, char **argv) {
  int step = 0;
  setlinebuf(stdout);
  id = atoi(getenv("OMPI_COMM_WORLD_RANK"));
  must(VELOC_Init_single(id, ""));
  int version = VELOC_Restart_test("model", 0);
  if (version > 0) {
    must(VELOC_Restart_begin("model", version));
    FILE *file = routed(version, "r");
    must(VELOC_Restart_end(file && fscanf(file, "%d", &step) == 1));
  }
  printf("process %d starts at step %d\n", id, step);
  for (int last = step + atoi(argv[1]); step++ < last;) {
    must(VELOC_Checkpoint_begin("model", step));
    FILE *file = routed(step, "w");
    must(VELOC_Checkpoint_end(file && fprintf(file, "%d\n", step) > 0 && fclose(file) == 0));
  }
  if (argc > 2) {
    if (id == 0) must(VELOC_Checkpoint_wait()), fclose(fopen("waited", "w"));
    while (access("waited", F_OK) != 0 || VELOC_Checkpoint_finished() != VELOC_SUCCESS) usleep(10000);
    if (id == 0) pause();
    raise(SIGKILL);
  }
  must(VELOC_Finalize(1));
}
