/* faultyfs, with a quota for each tree, as filesets and projects have. That of the root is used up, so no file can be made there. Its directories have their own. */
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <string.h>

static int open_within_quota(int directory, const char *path, int flags, mode_t mode) {
    return flags & O_CREAT && !strchr(path, '/') ? (errno = EDQUOT, -1) : openat(directory, path, flags, mode);
}
#define openat open_within_quota
#undef _GNU_SOURCE
#include "faultyfs.c"
