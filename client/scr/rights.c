/* A file that is put back must be open to nobody whom it was closed to. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "own.h"

static const char ACL[] = "system.posix_acl_access";

void rights_note(struct dataset *d, const char *path, const struct stat *info) {
  if (d->where == IN_KEDGE) d->rights = AS_IF_NEW;
  else if (d->rights == PRIVATE || lgetxattr(path, ACL, NULL, 0) > 0) d->rights = PRIVATE;
  else if (!d->files.bytes) d->rights = ONE_GROUP, d->group = info->st_gid;
  else if (d->group != info->st_gid) d->rights = ANY_GROUP;
}

mode_t rights_at_first(const struct dataset *d, mode_t mode) { return (d->rights == AS_IF_NEW ? mode & 07777 : mode & 0700) | 0600; }

bool rights_grant(const struct dataset *d, mode_t mode, const char *path) {
  struct stat info;
  if (d->rights == AS_IF_NEW) {
    if (stat(path, &info) == 0) mode = (mode & 0700) | (info.st_mode & 07077);
  } else if (d->rights == PRIVATE || (getxattr(path, ACL, NULL, 0) > 0 && removexattr(path, ACL) != 0)) {
    mode &= 0700;
  } else if (d->rights != ONE_GROUP || chown(path, (uid_t)-1, d->group) != 0) {
    mode = (mode & 01700) | (mode & mode >> 3 & 07) * 011;
  }
  /* Some file systems give all their files one mode. */
  return chmod(path, mode & 03777) == 0 || errno == EPERM || errno == ENOTSUP || dropin_fail("set the mode of %s: %m", path);
}
