#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <ftw.h>
#include <limits.h>
#include <poll.h>
#include <search.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

#include "dropin.h"
#include "history.h"

#define FOR_EACH_PARENT(dir, path) \
  for (const char *slash = (path); (slash = strchr(slash + 1, '/')) && snprintf(dir, sizeof dir, "%.*s", (int)(slash - (path)), (path));)

static bool make_parents(const char *path, mode_t mode) {
  char dir[PATH_MAX];
  FOR_EACH_PARENT(dir, path)
    if (access(dir, F_OK) != 0 && mkdir(dir, mode) != 0 && errno != EEXIST) return dropin_fail("create %s: %m", dir);
  return true;
}

bool dropin_make_parents(const char *path) { return make_parents(path, 0777); }

bool dropin_make_private_parents(const char *path) { return make_parents(path, 0700); }

bool dropin_sync(const char *path) {
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  if (fd < 0) return dropin_fail("open %s: %m", path);
  /* EINVAL is how a file system says that it has nothing to sync. */
  bool ok = fsync(fd) == 0 || errno == EINVAL || dropin_fail("sync %s: %m", path);
  close(fd);
  return ok;
}

static int by_name(const void *a, const void *b) { return strcmp(a, b); }

bool parents_add(struct parents *parents, const char *path) {
  char dir[PATH_MAX];
  FOR_EACH_PARENT(dir, path) {
    if (tfind(dir, &parents->tree, by_name)) continue;
    char *copy = strdup(dir);
    if (!copy || !tsearch(copy, &parents->tree, by_name)) return free(copy), dropin_no_memory();
  }
  return true;
}

bool parents_sync(struct parents *parents) {
  bool ok = true;
  while (parents->tree) {
    char *dir = *(char **)parents->tree;
    /* A directory that this user cannot write has no new entry of ours. */
    ok = ok && (access(dir, R_OK | W_OK) != 0 || dropin_sync(dir));
    tdelete(dir, &parents->tree, by_name);
    free(dir);
  }
  return ok;
}

static int remove_entry(const char *path, const struct stat *info, int type, struct FTW *position) {
  (void)info, (void)type, (void)position;
  remove(path);
  return 0;
}

void dropin_remove_tree(const char *path) { nftw(path, remove_entry, 8, FTW_DEPTH | FTW_PHYS); }

bool dropin_copy(const char *from, const char *to, mode_t mode) {
  int in = open(from, O_RDONLY | O_CLOEXEC);
  if (in < 0) return dropin_fail("open %s: %m", from);
  unlink(to);
  int out = open(to, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode & 0777);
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

bool dropin_copy_like(const char *from, const char *to, bool is_directory) {
  return (is_directory ? mkdir(to, 0700) == 0 || dropin_fail("create %s: %m", to) : dropin_copy(from, to, 0600)) && dropin_copy_rights(from, to);
}

bool dropin_copy_rights(const char *from, const char *to) {
  struct stat source, made;
  int in = open(from, O_RDONLY | O_CLOEXEC), out = open(to, O_RDONLY | O_CLOEXEC);
  bool ok = in >= 0 && out >= 0 && kedge_copy_rights(in, out) == 0;
  if (ok && fstat(in, &source) == 0 && S_ISDIR(source.st_mode) && fstat(out, &made) == 0)
    fchmod(out, made.st_mode | 0700 | (source.st_mode & (S_ISGID | S_ISVTX))); /* some file systems give all their files one mode */
  if (!ok) dropin_fail("give %s the rights of %s: %m", to, from);
  if (in >= 0) close(in);
  if (out >= 0) close(out);
  return ok;
}

/* It has the mode that the program gave the file, and its umask then. */
static const char GIVEN_MODE[] = "user.kedge.mode";
enum { MODE_TEXT_BYTES = 32 };

/* A call of umask would change that for the program's other threads. */
static size_t describe_mode(mode_t mode, char text[MODE_TEXT_BYTES]) {
  char mask[8] = "";
  FILE *status = fopen("/proc/self/status", "re");
  if (status && fscanf(status, "%*[^\n] Umask: %7s", mask) != 1) *mask = 0;
  if (status) fclose(status);
  return (size_t)snprintf(text, MODE_TEXT_BYTES, "%04o %s", mode & 07777, mask);
}

static bool has_given_mode(const char *path, mode_t mode) {
  char noted[MODE_TEXT_BYTES] = "", now[MODE_TEXT_BYTES];
  return lgetxattr(path, GIVEN_MODE, noted, sizeof noted - 1) > 0 && describe_mode(mode, now) && !strcmp(noted, now);
}

bool dropin_inherit_rights(const char *replaced, const char *path, bool fresh) {
  char given[MODE_TEXT_BYTES];
  struct stat old, own, now;
  if (lstat(path, &own) != 0 || !S_ISREG(own.st_mode)) return true;
  if (fresh) lsetxattr(path, GIVEN_MODE, given, describe_mode(own.st_mode, given), 0); /* without it, the next file stays as closed */
  if (lstat(replaced, &old) != 0 || !S_ISREG(old.st_mode) || old.st_uid != own.st_uid) return true;
  bool changed = fresh && old.st_mode != own.st_mode && has_given_mode(replaced, old.st_mode);
  if (!(old.st_mode & S_IRUSR) || !(own.st_mode & S_IRUSR)) return chmod(path, own.st_mode & 0700) == 0 || dropin_fail("set the mode of %s: %m", path);
  if (!dropin_copy_rights(replaced, path)) return false;
  if (stat(path, &now) == 0) chmod(path, own.st_mode & (changed ? 07777 : now.st_mode | 07700) & 07777); /* some file systems give all their files one mode */
  return true;
}

bool dropin_copy_range(const char *from, int64_t from_at, const char *to, int flags, int64_t to_at, int64_t bytes) {
  int in = open(from, O_RDONLY | O_CLOEXEC), out = in < 0 ? -1 : open(to, O_WRONLY | O_CLOEXEC | flags, 0600);
  bool ok = out >= 0 && lseek(out, to_at, SEEK_SET) >= 0;
  for (off_t at = from_at, end = from_at + bytes; ok && at < end;) {
    errno = ENODATA;
    ok = sendfile(out, in, &at, (size_t)(end - at)) > 0 || errno == EINTR;
  }
  if (out >= 0 && close(out) != 0) ok = false;
  if (!ok) dropin_fail("copy %s to %s: %m", from, to);
  if (in >= 0) close(in);
  return ok;
}

bool dropin_set_mtime(const char *path, int64_t mtime_ns) {
  struct timespec times[] = {{0, UTIME_OMIT}, {mtime_ns / SECOND_NS, mtime_ns ? mtime_ns % SECOND_NS : UTIME_OMIT}};
  return utimensat(AT_FDCWD, path, times, AT_SYMLINK_NOFOLLOW) == 0 || dropin_fail("stamp %s: %m", path);
}

bool dropin_move(const char *from, const char *to) {
  char partial[PATH_MAX], text[PATH_MAX] = "";
  struct stat info;
  if (rename(from, to) == 0) return true;
  if (errno != EXDEV || lstat(from, &info) != 0 || !(S_ISREG(info.st_mode) || S_ISLNK(info.st_mode))) return false;
  snprintf(partial, sizeof partial, "%.*s.kedge-moving-%llx", (int)(basename(to) - to), to, (unsigned long long)hash_of(from));
  unlink(partial);
  bool ok = S_ISLNK(info.st_mode) ? readlink(from, text, sizeof text - 1) > 0 && symlink(text, partial) == 0
                                  : dropin_copy_like(from, partial, false) && dropin_sync(partial);
  /* A later run deletes the source, which must stop a copy as it would a rename. */
  ok = ok && dropin_set_mtime(partial, dropin_mtime_ns(&info)) && lstat(from, &info) == 0 && rename(partial, to) == 0;
  int error = errno;
  if (!ok) return unlink(partial), errno = error, false;
  *basename(partial) = 0;
  return dropin_sync(partial) && unlink(from) == 0;
}

enum likeness dropin_compare(const char *copy, const char *file, int64_t offset) {
  enum { PIECE = 1 << 20 };
  FILE *x = fopen(copy, "re"), *y = fopen(file, "re");
  char *pieces = malloc(2 * PIECE);
  enum likeness found = x && y && pieces && fseeko(y, offset, SEEK_SET) == 0 ? SAME_BYTES : OTHER_BYTES;
  for (size_t wanted = PIECE; found == SAME_BYTES && wanted == PIECE;) {
    wanted = fread(pieces, 1, PIECE, x);
    size_t got = fread(pieces + PIECE, 1, PIECE, y);
    if (memcmp(pieces, pieces + PIECE, got < wanted ? got : wanted) || ferror(x) || ferror(y)) found = OTHER_BYTES;
    else if (got != wanted) found = got < wanted ? FEWER_BYTES : MORE_BYTES;
  }
  free(pieces);
  if (x) fclose(x);
  if (y) fclose(y);
  return found;
}

bool may_be_edit(const char *path, enum likeness likeness, int64_t mtime_ns, const struct stat *info) {
  return likeness != FEWER_BYTES && dropin_mtime_ns(info) > mtime_ns && kedge_is_own(info, path);
}

int64_t dropin_mtime_ns(const struct stat *info) { return info->st_mtim.tv_sec * SECOND_NS + info->st_mtim.tv_nsec; }

/* Lustre keeps whole seconds. */
bool has_stamp(int64_t bytes, int64_t mtime_ns, const struct stat *info) {
  int64_t found_ns = dropin_mtime_ns(info);
  return info->st_size == bytes && (found_ns == mtime_ns || found_ns == mtime_ns / SECOND_NS * SECOND_NS);
}

void outwait_stamp(int64_t mtime_ns) {
  const int64_t MILLISECOND_NS = SECOND_NS / 1000, CLOCK_LAG_NS = 50 * MILLISECOND_NS;
  for (struct timespec now; mtime_ns % SECOND_NS == 0 && clock_gettime(CLOCK_REALTIME, &now) == 0;) {
    int64_t left_ns = mtime_ns + SECOND_NS + CLOCK_LAG_NS - (now.tv_sec * SECOND_NS + now.tv_nsec);
    if (left_ns <= 0 || left_ns > 2 * SECOND_NS) return;
    poll(NULL, 0, (int)(left_ns / MILLISECOND_NS) + 1);
  }
}

/* FNV-1a. */
uint64_t hash_of(const char *path) {
  uint64_t hash = 0xcbf29ce484222325u;
  for (; *path; path++) hash = (hash ^ (unsigned char)*path) * 0x100000001b3u;
  return hash;
}
