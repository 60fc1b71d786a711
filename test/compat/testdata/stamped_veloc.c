/* See stamped.h. A region holds the stamp as well as the file. The words are
 *
 *   dated    each step has a path of its own      quit     it exits without VELOC_Finalize
 *   file     it restarts from the file alone */
#include "stamped.h"

#include <veloc.h>

#define OK(call) MUST((call) == VELOC_SUCCESS)

static void route(int step, char path[VELOC_MAX_NAME]) {
  char name[64];
  snprintf(name, sizeof name, "restart/%d/state%d", has("dated") ? step : 0, rank);
  OK(VELOC_Route_file(name, path));
}

int main(int argc, char **argv) {
  char path[VELOC_MAX_NAME], stamp[STAMP_BYTES] = "0";
  start(argc, argv);
  OK(VELOC_Init(MPI_COMM_WORLD, ""));
  OK(VELOC_Mem_protect(0, stamp, 1, sizeof stamp));
  int version = VELOC_Restart_test("model", 0);
  if (version > 0) {
    OK(VELOC_Restart_begin("model", version));
    if (!has("file")) OK(VELOC_Recover_mem());
    printf("offered %s\n", stamp);
    route(version, path);
    report_stamp(path, stamp);
    OK(VELOC_Restart_end(1));
  }
  for (int step = atoi(stamp) + 1; steps-- > 0; step++) {
    snprintf(stamp, sizeof stamp, "%d.%d", step, launch);
    printf("began %s\n", stamp);
    OK(VELOC_Checkpoint_begin("model", step));
    OK(VELOC_Checkpoint_mem());
    route(step, path);
    write_stamp(path, stamp);
    OK(VELOC_Checkpoint_end(1));
  }
  if (has("quit")) OK(VELOC_Checkpoint_wait());
  else OK(VELOC_Finalize(1));
  return MPI_Finalize();
}
