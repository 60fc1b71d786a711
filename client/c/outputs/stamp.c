/* Notes beside an output which epoch has it, so that an allocation which cannot reach the store can still see that it has been replaced.
 * A run's link RUN.epoch has the number. So has an attribute of its file, which is all that remains once the run has closed. */
#include "berth.h"

#include <dirent.h>
#include <inttypes.h>
#include <sys/xattr.h>

#define EPOCH_ATTRIBUTE "user.kedge.epoch"

enum { EPOCH_BYTES = 24 };

bool kdg_stamp_run(const struct berth *b) {
  char path[BERTH_PATH_BYTES], epoch[EPOCH_BYTES];
  snprintf(epoch, sizeof epoch, "%" PRIu64, b->epoch);
  if (symlink(epoch, kdg_run_entry(b, b->run, ".epoch", path)) && errno != EEXIST) return false;
  return !setxattr(b->file, EPOCH_ATTRIBUTE, epoch, strlen(epoch), 0) || errno == ENOTSUP || errno == ENOENT; /* a later step tells of an eviction */
}

bool kdg_has_stamp(int fd) { return fgetxattr(fd, EPOCH_ATTRIBUTE, NULL, 0) >= 0; }

bool kdg_copy_stamp(int from, int to) {
  char epoch[EPOCH_BYTES];
  ssize_t bytes = fgetxattr(from, EPOCH_ATTRIBUTE, epoch, sizeof epoch);
  return bytes < 0 ? errno == ENODATA || errno == ENOTSUP : !fsetxattr(to, EPOCH_ATTRIBUTE, epoch, (size_t)bytes, 0);
}

static uint64_t epoch_of_runs(const struct berth *b) {
  uint64_t latest = 0;
  DIR *home = opendir(b->home);
  if (!home) return errno == ENOENT ? 0 : ANY_EPOCH;
  for (const struct dirent *e; (e = readdir(home));) {
    char epoch[EPOCH_BYTES] = "";
    if (strlen(e->d_name) < RUN_DIGITS || strcmp(e->d_name + RUN_DIGITS, ".epoch")) continue;
    bool known = readlinkat(dirfd(home), e->d_name, epoch, sizeof epoch - 1) > 0 || errno == ENOENT;
    latest = kdg_max(latest, known ? strtoull(epoch, NULL, 10) : ANY_EPOCH);
  }
  closedir(home);
  return latest;
}

/* While a version is aside, the name may have a file of the program's own. */
static uint64_t epoch_of_finished_file(const struct berth *b) {
  char epoch[EPOCH_BYTES] = "";
  struct stat info;
  bool found;
  const char *name = b->aside;
  if (!kdg_look_surely(name, &found, &info) || (!found && !b->fed && !kdg_look_surely(name = b->place, &found, &info))) return ANY_EPOCH;
  if (!found || !S_ISREG(info.st_mode)) return 0;
  return getxattr(name, EPOCH_ATTRIBUTE, epoch, sizeof epoch - 1) >= 0 || errno == ENODATA ? strtoull(epoch, NULL, 10) : ANY_EPOCH;
}

/* The runs come first, since one may close meanwhile. */
uint64_t kdg_latest_epoch(const struct berth *b) {
  uint64_t of_runs = epoch_of_runs(b);
  return kdg_max(of_runs, epoch_of_finished_file(b));
}
