/* The drop-ins' notes, which lie beside the program's files. See client/c/base/notes.c. */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <unistd.h>

#include "dropin.h"
#include "history.h"

static bool report_if_foreign(const char *path) {
  int failure = errno;
  if (failure == EPERM) dropin_fail("%s belongs to another user, so it is not believed; remove it", path);
  errno = failure;
  return false;
}

FILE *dropin_open_note(const char *path) {
  int fd = kedge_open_note(path, O_RDONLY);
  if (fd < 0) return report_if_foreign(path), NULL;
  FILE *file = fdopen(fd, "r");
  if (!file) close(fd);
  return file;
}

bool dropin_read_note_link(const char *path, char *text, size_t room) {
  return kedge_read_note_link(path, text, room) || report_if_foreign(path);
}

bool dropin_make_notes_directory(const char *path) {
  struct stat info;
  if (lstat(path, &info) != 0) {
    if (!dropin_make_parents(path)) return false;
    return mkdir(path, 0755) == 0 || errno == EEXIST || dropin_fail("create %s: %m", path);
  }
  if (!kedge_is_own(&info, path)) return errno = EPERM, report_if_foreign(path);
  bool others_can_write = S_ISDIR(info.st_mode) && info.st_mode & 022; /* until release 0.6.0 that was left to the umask */
  return !others_can_write || chmod(path, info.st_mode & 07755) == 0 || dropin_fail("set the mode of %s: %m", path);
}

bool dropin_write_note(const char *path, unsigned mark, const char *text, size_t bytes) {
  char partial[PATH_MAX];
  if (snprintf(partial, sizeof partial, "%s.%x", path, mark) >= (int)sizeof partial) return dropin_fail("%.200s is too long a path", path);
  if (!dropin_make_parents(path)) return false;
  unlink(partial);
  int fd = kedge_open_note(partial, O_WRONLY | O_CREAT | O_EXCL);
  FILE *file = fd < 0 ? NULL : fdopen(fd, "w");
  bool ok = file && fwrite(text, 1, bytes, file) == bytes;
  if (file ? fclose(file) != 0 : fd >= 0 && close(fd) != 0) ok = false;
  if (!ok) return dropin_fail("write %s: %m", partial);
  struct parents parents = {0};
  /* On Lustre a new name is durable only after a sync of the file itself. */
  ok = dropin_sync(partial) && (renameat(AT_FDCWD, partial, AT_FDCWD, path) == 0 || dropin_fail("write %s: %m", path)) && dropin_sync(path) &&
       parents_add(&parents, path);
  return parents_sync(&parents) && ok;
}
