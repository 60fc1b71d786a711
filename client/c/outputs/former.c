/* A file that has had an output's name may be open in a script on another machine, which no rank can see. So before it loses that name,
 * it gets one in the directory NAME.kedge-old, where all that is still written to it can be found.
 *
 * `kedge run` sees the scripts around it, and hides the output from those that it starts. They can hold only a file that they have made
 * at its name, and only until they end. Such a file's entry begins with LAUNCHED. */
#include "run_file.h"
#include "../base/ulimits.h"

#include <dirent.h>
#include <inttypes.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#define LAUNCHED "launch-"

enum { FREED_BLOCK = 64 << 10 };

static bool leads_to(const char *path, const struct stat *info) {
  struct stat other;
  return !stat(path, &other) && other.st_ino == info->st_ino && other.st_dev == info->st_dev;
}

/* The entry goes by the inode, so that a second try makes no second one. A copy of the job has other inodes under those numbers. */
static bool link_former(const char *directory, const char *prefix, const char *path, const struct stat *info) {
  char entry[RUN_FILE_PATH_BYTES + 32];
  if (!kdg_make_own_directory(directory, 0700)) return false;
  for (uintmax_t number = info->st_ino;; number++) {
    snprintf(entry, sizeof entry, "%s/%s%ju", directory, prefix, number);
    if (!linkat(AT_FDCWD, path, AT_FDCWD, entry, AT_SYMLINK_FOLLOW)) return kdg_sync_directory(entry);
    if (errno != EEXIST) return errno == ENOENT; /* a run that is closing has moved it to the output's name */
    if (leads_to(entry, info)) return true;
  }
}

int kdg_keep_former(const struct run_file *b, const char *path, char *text) {
  char directory[RUN_FILE_PATH_BYTES];
  struct stat info;
  bool launched = kdg_env("KEDGE_OUTPUT_ROLL");
  if (launched && path != b->place) return KEDGE_OK;
  if ((launched ? lstat : stat)(path, &info)) return errno == ENOENT ? KEDGE_OK : kdg_output_error(text, "look for", b->name);
  if (b->t.continued && info.st_ino == b->t.source && info.st_size == b->t.common) return KEDGE_OK; /* a program may name it again at every step */
  if (!S_ISREG(info.st_mode) || leads_to(b->file, &info) || link_former(kdg_name_beside(b, "old", directory), launched ? LAUNCHED : "", path, &info)) return KEDGE_OK;
  return kdg_say(text, KEDGE_ESYSTEM, "cannot keep the former file of the output \"%s\", which a script may have open: %s; that needs room, hard links, "
                 "and the right to write to the file", b->name, kdg_strerror(errno));
}

/* A lease is refused while the file is open elsewhere on this machine, or with F_RDLCK while it is so for writing. NFS and SMB also refuse for
 * other reasons. If it is broken meanwhile, its signal is one that is ignored by default. */
static bool grants_lease(int fd, int kind) { return !fcntl(fd, F_SETSIG, SIGURG) && !fcntl(fd, F_SETLEASE, kind) && !fcntl(fd, F_SETLEASE, F_UNLCK); }

static bool is_local(int fd) {
  struct statfs system;
  uint32_t type = fstatfs(fd, &system) ? 0 : (uint32_t)system.f_type;
  return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC || type == TMPFS_MAGIC || type == OVERLAYFS_SUPER_MAGIC;
}

/* A file that is not at its name is a run's that has not closed, whose ranks must be shut out and not waited for. */
bool kdg_is_finished_file_held(const struct run_file *b) {
  int fd = b->rank == NO_RANK || kdg_env("KEDGE_OUTPUT_ROLL") ? -1 : open(b->place, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  bool held = fd >= 0 && !grants_lease(fd, F_RDLCK) && ((errno == EAGAIN && is_local(fd)) || kdg_is_open_in_sight(b->place));
  kdg_close(&fd);
  return held;
}

/* A reader would get zeros from a hole, but that moves no byte that is appended meanwhile. A file with a second name is still the output, or a cut, or the user's. */
static void free_shared_start(const struct run_file *b, int former, int own) {
  char why[KEDGE_ERROR_BYTES];
  struct stat info;
  int64_t shared = 0;
  if (fstat(former, &info) || !S_ISREG(info.st_mode) || info.st_nlink != 1 || !is_local(former) || !grants_lease(former, F_WRLCK) || kdg_check_run_file(b, why)) return;
  while (kdg_are_equal(former, shared, own, shared, FREED_BLOCK)) shared += FREED_BLOCK;
  if (shared) fallocate(former, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, shared);
}

void kdg_thin_formers(const struct run_file *b, int own) {
  char directory[RUN_FILE_PATH_BYTES];
  DIR *formers = opendir(kdg_name_beside(b, "old", directory));
  for (const struct dirent *e; formers && (e = readdir(formers));) {
    int fd = openat(dirfd(formers), e->d_name, O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (fd >= 0) free_shared_start(b, fd, own);
    kdg_close(&fd);
  }
  if (formers) closedir(formers);
}

int kdg_release_formers(const struct run_file *b, char *text) {
  char directory[RUN_FILE_PATH_BYTES];
  DIR *formers = opendir(kdg_name_beside(b, "old", directory));
  if (!formers) return KEDGE_OK;
  int code = KEDGE_OK, output = open(b->place, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  for (const struct dirent *e; !code && (e = readdir(formers));) {
    struct stat info;
    int fd = strncmp(e->d_name, LAUNCHED, strlen(LAUNCHED)) ? -1 : openat(dirfd(formers), e->d_name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    if (fd < 0) continue;
    if (fstat(fd, &info) || info.st_nlink == 1) code = kdg_keep_unless_begins(b->name, fd, output, KEEP_ITSELF, text);
    close(fd);
    if (!code) unlinkat(dirfd(formers), e->d_name, 0);
  }
  kdg_close(&output);
  closedir(formers);
  rmdir(directory);
  return code;
}
