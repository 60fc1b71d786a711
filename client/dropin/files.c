#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include "dropin.h"

static bool each_parent(const char *path, bool (*visit)(const char *)) {
  char dir[PATH_MAX];
  for (const char *slash = path; (slash = strchr(slash + 1, '/'));) {
    snprintf(dir, sizeof dir, "%.*s", (int)(slash - path), path);
    if (!visit(dir)) return false;
  }
  return true;
}

static bool make_dir(const char *dir) {
  return access(dir, F_OK) == 0 || mkdir(dir, 0777) == 0 || errno == EEXIST || dropin_fail("create %s: %m", dir);
}

bool dropin_make_parents(const char *path) { return each_parent(path, make_dir); }

bool dropin_sync(const char *path) {
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  if (fd < 0) return dropin_fail("open %s: %m", path);
  /* EINVAL is how a file system says that it has nothing to sync. */
  bool ok = fsync(fd) == 0 || errno == EINVAL || dropin_fail("sync %s: %m", path);
  close(fd);
  return ok;
}

/* A directory that this user cannot write has no new entry of ours. */
static bool sync_dir(const char *dir) { return access(dir, R_OK | W_OK) != 0 || dropin_sync(dir); }

bool dropin_sync_parents(const char *path) { return each_parent(path, sync_dir); }

static int remove_below(const char *path, const struct stat *info, int type, struct FTW *position) {
  (void)info, (void)type;
  return position->level > 0 && remove(path) != 0;
}

void dropin_empty_dir(const char *dir) { nftw(dir, remove_below, 8, FTW_DEPTH | FTW_PHYS); }

bool dropin_copy(const char *from, const char *to) {
  int in = open(from, O_RDONLY | O_CLOEXEC);
  if (in < 0) return dropin_fail("open %s: %m", from);
  int out = open(to, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666);
  ssize_t sent = -1;
  if (out >= 0) {
    do sent = sendfile(out, in, NULL, 1 << 30);
    while (sent > 0 || (sent < 0 && errno == EINTR));
    if (close(out) != 0) sent = -1;
  }
  if (sent < 0) dropin_fail("copy %s to %s: %m", from, to);
  close(in);
  return sent == 0;
}
