/* Makes Kedge's files and directories beside the user's. None is open to anyone who could not read its source. */
#include "../base/base.h"
#include "../history.h"
#include "rewind.h"

#include <sys/xattr.h>

/* As POSIX and NFSv4 keep them. A file system has one kind at most. */
static const char *const ACL_ATTRIBUTES[] = {"system.posix_acl_access", "system.nfs4_acl"};

static bool lacks_attribute(void) { return errno == ENODATA || errno == ENOTSUP; }

/* A new file may have taken an ACL from its directory, which the source lacks. */
static bool copy_acl(int from, int to) {
  char *acl = malloc(XATTR_SIZE_MAX);
  bool copied = acl;
  for (size_t i = 0; copied && i < sizeof ACL_ATTRIBUTES / sizeof *ACL_ATTRIBUTES; i++) {
    const char *name = ACL_ATTRIBUTES[i];
    ssize_t bytes = fgetxattr(from, name, acl, XATTR_SIZE_MAX);
    copied = bytes >= 0 ? !fsetxattr(to, name, acl, (size_t)bytes, 0) : lacks_attribute() && (fgetxattr(to, name, NULL, 0) < 0 ? lacks_attribute() : !fremovexattr(to, name));
  }
  free(acl);
  return copied;
}

/* Without its group or its ACL, a mode's other bits would mean other people. */
bool kdg_copy_rights(int from, int to) {
  struct stat source;
  if (fstat(from, &source)) return false;
  if (fchmod(to, 0600)) return errno == EPERM || errno == ENOTSUP; /* the file system gives all its files one mode */
  bool has_acl = fgetxattr(from, ACL_ATTRIBUTES[0], NULL, 0) >= 0;
  mode_t everyones = has_acl ? 0 : source.st_mode & source.st_mode >> 3 & 07;
  bool same = !fchown(to, (uid_t)-1, source.st_gid) && copy_acl(from, to);
  mode_t mode = same ? source.st_mode & 0777 : (source.st_mode & 0700) | everyones * 011;
  return !fchmod(to, mode | 0600);
}

static bool have_one_acl(int a, int b) {
  char *acls = malloc(2 * XATTR_SIZE_MAX);
  bool same = acls;
  for (size_t i = 0; same && i < sizeof ACL_ATTRIBUTES / sizeof *ACL_ATTRIBUTES; i++) {
    ssize_t bytes = fgetxattr(a, ACL_ATTRIBUTES[i], acls, XATTR_SIZE_MAX);
    same = bytes == fgetxattr(b, ACL_ATTRIBUTES[i], acls + XATTR_SIZE_MAX, XATTR_SIZE_MAX) && (bytes < 0 ? lacks_attribute() : !memcmp(acls, acls + XATTR_SIZE_MAX, (size_t)bytes));
  }
  free(acls);
  return same;
}

bool kdg_is_as_closed(int fd, int model) {
  struct stat own, other;
  if (fstat(fd, &own) || fstat(model, &other)) return false;
  return !(own.st_mode & 044) || (!(own.st_mode & 044 & ~other.st_mode) && (own.st_gid == other.st_gid || (other.st_mode & 044) == 044) && have_one_acl(fd, model));
}

bool kdg_limit_rights(int from, int to) {
  struct stat source, own;
  if (fstat(from, &source) || fstat(to, &own)) return false;
  mode_t others = source.st_mode & 07, group = source.st_gid == own.st_gid ? source.st_mode & 070 : others << 3;
  mode_t mode = own.st_mode & (0700 | group | others);
  return mode == (own.st_mode & 0777) || !fchmod(to, mode);
}

int kdg_create_like(const char *path, int source) {
  int fd = open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (fd < 0 || source < 0 || kdg_copy_rights(source, fd)) return fd;
  int error = errno;
  close(fd), unlink(path);
  return errno = error, -1;
}

bool kdg_make_own_directory(const char *path, mode_t mode) {
  struct stat info;
  if (!mkdir(path, mode & 0755)) return kdg_sync_directory(path);
  if (errno != EEXIST || lstat(path, &info)) return false;
  if (!S_ISDIR(info.st_mode) || !kedge_is_own(&info, path)) return errno = S_ISDIR(info.st_mode) ? EPERM : ENOTDIR, false;
  if (info.st_mode & 022) chmod(path, info.st_mode & 07755); /* release 0.5.0 left that to the umask */
  return true;
}

int kedge_copy_rights(int from, int to) { return kdg_copy_rights(from, to) ? 0 : -1; }
