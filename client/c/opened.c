/* Finds the program's descriptors for a file. Even from the clerk, "self" has the program's. */
#include "internal.h"
#include "rewind.h"

#include <dirent.h>

static bool is_opened_so(const char *fd, enum opened how) {
  char path[PATH_MAX];
  long long offset = 0;
  unsigned flags = 0;
  if (how == OPEN_AT_ALL) return true;
  snprintf(path, sizeof path, "/proc/self/fdinfo/%s", fd);
  FILE *info = fopen(path, "re");
  bool writes = info && fscanf(info, "pos: %lld flags: %o", &offset, &flags) == 2 && (flags & O_ACCMODE) != O_RDONLY;
  if (info) fclose(info);
  return writes && (how == OPEN_TO_OVERWRITE ? !(flags & O_APPEND) : how == OPEN_AND_WRITTEN ? offset > 0 : true);
}

bool kdg_is_open_here(const char *real, enum opened how) {
  DIR *fds = opendir("/proc/self/fd");
  bool open = false;
  for (const struct dirent *e; fds && !open && (e = readdir(fds));) {
    char name[PATH_MAX];
    ssize_t bytes = readlinkat(dirfd(fds), e->d_name, name, sizeof name);
    open = bytes == (ssize_t)strlen(real) && !memcmp(name, real, (size_t)bytes) && is_opened_so(e->d_name, how);
  }
  if (fds) closedir(fds);
  return open;
}
