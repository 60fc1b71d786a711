/* See stamped.h. The words are
 *
 *   direct   it opens its restart files with no SCR call      dated    each step has paths of its own
 *   tree     it routes a directory, of one to three files     quit     it exits without SCR_Finalize
 *   output   it ends with an output at its last checkpoint's paths, stamped "STAMP+output" */
#include "stamped.h"

#include <glob.h>
#include <scr.h>
#include <sys/stat.h>

static void route(int step, char path[SCR_MAX_FILENAME]) {
  char name[64];
  snprintf(name, sizeof name, "restart/%d/state%d", has("dated") ? step : 0, rank);
  MUST(SCR_Route_file(name, path) == SCR_SUCCESS);
}

static int blocks(int step) { return 3 - step % 3; }

static void read_state(int step, char stamp[STAMP_BYTES]) {
  char path[SCR_MAX_FILENAME + 8];
  glob_t found = {0};
  route(step, path);
  if (!has("tree") || glob(strcat(path, "/*"), 0, NULL, &found) != 0) report_stamp(path, stamp);
  for (size_t i = 0; i < found.gl_pathc; i++) report_stamp(found.gl_pathv[i], stamp);
  MUST(!found.gl_pathc || (int)found.gl_pathc == blocks(atoi(stamp)));
}

static void write_state(const char *stamp, int flags) {
  char path[SCR_MAX_FILENAME], block[SCR_MAX_FILENAME + 16];
  printf("began %s\n", stamp);
  MUST(SCR_Start_output(stamp, flags) == SCR_SUCCESS);
  route(atoi(stamp), path);
  if (!has("tree")) write_stamp(path, stamp);
  for (int i = 0; has("tree") && i < 3; i++) {
    mkdir(path, 0700);
    snprintf(block, sizeof block, "%s/%d", path, i);
    i < blocks(atoi(stamp)) ? write_stamp(block, stamp) : (void)unlink(block);
  }
  MUST(SCR_Complete_output(1) == SCR_SUCCESS);
}

int main(int argc, char **argv) {
  char name[SCR_MAX_FILENAME], stamp[STAMP_BYTES] = "0";
  int offered = 0;
  start(argc, argv);
  MUST(SCR_Init() == SCR_SUCCESS);
  if (has("direct")) read_state(0, stamp);
  else MUST(SCR_Have_restart(&offered, name) == SCR_SUCCESS);
  if (offered) {
    printf("offered %s\n", name);
    MUST(SCR_Start_restart(name) == SCR_SUCCESS);
    read_state(atoi(name), stamp);
    MUST(SCR_Complete_restart(1) == SCR_SUCCESS);
  }
  for (int step = atoi(stamp) + 1; steps-- > 0; step++) {
    snprintf(stamp, sizeof stamp, "%d.%d", step, launch);
    write_state(stamp, SCR_FLAG_CHECKPOINT);
  }
  strcpy(stamp + strcspn(stamp, "+"), "+output");
  if (has("output")) write_state(stamp, SCR_FLAG_OUTPUT);
  MUST(has("quit") || SCR_Finalize() == SCR_SUCCESS);
  return MPI_Finalize();
}
