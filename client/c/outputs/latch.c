/* Ranks may name and drop one output with no barrier in between. The link RUN.latch lets only one at a time join the run's file and fill it,
 * or rename that into place. It names its rank. A holder that dies has failed the run, so nobody takes the link from it. */
#include "run_file.h"
#include "../base/ulimits.h"

enum { LONGEST_LATCH_PAUSE_US = 200000 };

/* It waits for as long as the link changes hands, or the file grows. */
int kdg_latch_run_file(const struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES], own[16];
  uint64_t seen = 0, pause = 500;
  snprintf(own, sizeof own, "%d", b->rank);
  kdg_run_entry(b, b->run, ".latch", path);
  for (int64_t deadline = kdg_after(CACHE_PATIENCE); kdg_now() < deadline; pause = kdg_min(pause * 3 / 2, LONGEST_LATCH_PAUSE_US)) {
    char holder[sizeof own] = "";
    struct stat info;
    if (kdg_make_own_directory(b->home, 0755) && !symlink(own, path)) return KEDGE_OK;
    if (errno != EEXIST && errno != ENOENT && errno != ESTALE)
      return kdg_say(text, KEDGE_ESYSTEM, "cannot make a link for the output \"%s\": %s; an output needs a directory that you can write in, with room and symbolic links", b->name, kdg_strerror(errno));
    if (readlink(path, holder, sizeof holder - 1) < 0) *holder = 0;
    uint64_t now = kdg_hash(stat(b->file, &info) ? 0 : (uint64_t)info.st_size, holder);
    if (now != seen) seen = now, deadline = kdg_after(CACHE_PATIENCE);
    usleep((useconds_t)(kdg_random() % pause));
  }
  return kdg_say(text, KEDGE_ETIMEOUT, "another rank has stood still as it named or dropped the output \"%s\"; check its file system, and run the job again", b->name);
}

/* If this fails, the next rank tells of it. */
void kdg_unlatch_run_file(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES];
  unlink(kdg_run_entry(b, b->run, ".latch", path)), rmdir(b->home);
}
