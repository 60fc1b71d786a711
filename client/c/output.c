/* Keeps appended output in step with a restore. */
#include "output.h"

#include <inttypes.h>
#include <sys/sendfile.h>

/* An item's text, so that it is freed with the item. */
struct output {
  int64_t bytes;
  char path[]; /* absolute, since the program may change its directory */
};

static int output_error(kedge_t *k, const char *action, const char *path) {
  return kdg_fail(k, KEDGE_ESYSTEM, "cannot %s the output \"%s\": %s", action, path, strerror(errno));
}

int kdg_protect_output(kedge_t *k, struct items *outputs, const char *path) {
  char directory[PATH_MAX] = "";
  int code = kdg_usable(k);
  if (code) return code;
  if (!kdg_is_name(path, MAX_NAME))
    return kdg_refuse(k, path, kdg_fail(k, KEDGE_EINVAL, "an output's path must be 1 to %d bytes of UTF-8; give a relative one", MAX_NAME));
  if (*path != '/' && !getcwd(directory, sizeof directory)) return kdg_refuse(k, path, output_error(k, "find", path));
  struct item *item = kdg_add(outputs, path);
  if (item && !item->text && (item->text = calloc(1, sizeof(struct output) + strlen(directory) + strlen(path) + 2)))
    sprintf(((struct output *)item->text)->path, "%s%s%s", directory, *directory ? "/" : "", path);
  if (!item || !item->text) return kdg_refuse(k, path, output_error(k, "remember", path));
  return kedge_protect_same(k, path, item->text, "i8", 0, NULL, KEDGE_ORDER_C);
}

/* NULL once the name has been unprotected, or given to other memory. */
static struct output *protected_output(const kedge_t *k, const struct item *item) {
  const struct item *region = kdg_find(&k->regions, item->name);
  return region && item->text && region->address == (uintptr_t)item->text ? (struct output *)item->text : NULL;
}

static void *sync_output(void *path) {
  int fd = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (fd >= 0) fdatasync(fd), close(fd);
  free(path);
  return NULL;
}

/* What the checkpoint counts must not die with this node's page cache, and the
 * call may not wait for a disk. A restore notices if the sync lost the race. */
static void sync_in_background(const char *path) {
  pthread_t thread;
  sigset_t all, callers;
  char *copy = strdup(path);
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &callers);
  if (copy && !pthread_create(&thread, NULL, sync_output, copy)) pthread_detach(thread);
  else free(copy);
  pthread_sigmask(SIG_SETMASK, &callers, NULL);
}

int kdg_measure_outputs(kedge_t *k, const struct items *outputs) {
  for (size_t i = 0; i < outputs->count; i++) {
    struct output *o = protected_output(k, &outputs->at[i]);
    struct stat info = {.st_mode = S_IFREG};
    if (!o) continue;
    if (stat(o->path, &info) && errno != ENOENT) return output_error(k, "measure", o->path);
    if (!S_ISREG(info.st_mode)) return kdg_fail(k, KEDGE_EINVAL, "the output \"%s\" is not a plain file; withdraw it with kedge_unprotect", o->path);
    if (info.st_size != o->bytes) sync_in_background(o->path);
    o->bytes = info.st_size;
  }
  return KEDGE_OK;
}

static bool sync_parent(const char *path) {
  char parent[PATH_MAX];
  snprintf(parent, sizeof parent, "%.*s", (int)(strrchr(path, '/') + 1 - path), path);
  int fd = open(parent, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  bool synced = fd >= 0 && !fsync(fd);
  kdg_close(&fd);
  return synced;
}

/* Copies what lies past the saved length to the first free PATH.cut-N, and syncs it. */
static bool keep_tail(int fd, const struct output *o, mode_t mode) {
  char path[PATH_MAX + MAX_NAME + 32];
  int kept = -1;
  for (unsigned n = 1; kept < 0; n++) {
    snprintf(path, sizeof path, "%s.cut-%u", o->path, n);
    if ((kept = open(path, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode & 0666)) < 0 && errno != EEXIST) return false;
  }
  off_t at = o->bytes;
  ssize_t sent;
  do sent = sendfile(kept, fd, &at, 1 << 30);
  while (sent > 0 || (sent < 0 && errno == EINTR));
  bool whole = !sent && !fsync(kept) && sync_parent(path);
  int cause = errno;
  if (!whole) unlink(path);
  close(kept);
  errno = cause;
  return whole;
}

static int cut_output(kedge_t *k, const struct output *o) {
  struct stat info;
  int code = KEDGE_OK, fd = open(o->path, O_RDWR | O_CLOEXEC | O_NONBLOCK);
  if (fd < 0 && errno == ENOENT) return KEDGE_OK; /* moved away between runs, as to an archive */
  if (fd < 0 || fstat(fd, &info)) {
    code = output_error(k, "open", o->path);
  } else if (info.st_size < o->bytes) {
    code = kdg_fail(k, KEDGE_EMISMATCH, "the output \"%s\" has %jd bytes, and had %" PRId64 " at the checkpoint; put it back, or move it away "
                    "to begin a new one, and open it only after kedge_restore", o->path, (intmax_t)info.st_size, o->bytes);
  } else if (info.st_size > o->bytes && (!keep_tail(fd, o, info.st_mode) || ftruncate(fd, o->bytes) || fsync(fd))) {
    code = output_error(k, "cut back", o->path);
  }
  kdg_close(&fd);
  return code;
}

int kdg_cut_outputs(kedge_t *k, const struct items *outputs) {
  int code = KEDGE_OK;
  for (size_t i = 0; !code && i < outputs->count; i++) {
    const struct output *o = protected_output(k, &outputs->at[i]);
    if (o) code = cut_output(k, o);
  }
  return code;
}
