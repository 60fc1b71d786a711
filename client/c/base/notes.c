/* Notes are the small files and links that Kedge leaves beside users' files, and believes at the next launch.
 * Others may be able to write in those directories, so every note is read through this file, which checks its owner. */
#include "base.h"

/* Some mounts show this user's files under another ID, which only a new file reveals. */
bool kedge_is_own(const struct stat *info, const char *beside) {
  if (info->st_uid == geteuid()) return true;
  char probe[PATH_MAX];
  struct stat made;
  const char *slash = strrchr(beside, '/');
  snprintf(probe, sizeof probe, "%.*s.kedge-owner-XXXXXX", slash ? (int)(slash + 1 - beside) : 0, beside);
  if (!mkdtemp(probe)) return false;
  bool same = !lstat(probe, &made) && made.st_uid == info->st_uid;
  rmdir(probe);
  return same;
}

/* Closes fd, unless it is this user's and of that type. The descriptor is judged, since its name may lead elsewhere by now. */
static int keep_if_own(int fd, const char *path, mode_t type) {
  struct stat info;
  int failure = fd < 0 ? errno : 0;
  if (fd < 0 ? lstat(path, &info) : fstat(fd, &info)) failure = failure ? failure : errno;
  else if (!kedge_is_own(&info, path)) failure = EPERM;
  else if (!failure && (info.st_mode & S_IFMT) != type) failure = EINVAL;
  if (!failure) return fd;
  if (fd >= 0) close(fd);
  errno = failure;
  return -1;
}

int kedge_open_note(const char *path, int flags) {
  return keep_if_own(open(path, flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0644), path, S_IFREG);
}

bool kedge_read_note_link(const char *path, char *text, size_t room) {
  int fd = keep_if_own(open(path, O_PATH | O_NOFOLLOW | O_CLOEXEC), path, S_IFLNK);
  if (fd < 0) return *text = 0, false;
  ssize_t length = readlinkat(fd, "", text, room - 1);
  int failure = errno;
  close(fd);
  errno = failure;
  text[length < 0 ? 0 : length] = 0;
  return length >= 0;
}
