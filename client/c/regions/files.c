/* The files API. Files live in private directories under KEDGE_STAGING. Each directory is
 * flocked while it is wanted, and agents delete those that are not, so that
 * nothing outlives a rank that dies. See internal/node/snapshot/files.go. */
#include "private.h"
#include "../base/ulimits.h"

#include <dirent.h>
#include <ftw.h>
#include <inttypes.h>
#include <sys/file.h>
#include <sys/sendfile.h>

/* The time of the files that a failed call has left. Writing a file again changes it. */
enum { LEFT_OVER = 424242 };
/* A call takes about 20 microseconds for each file, so only one that may wait can have more. */
enum { MAX_BRIEF_FILES = 4096 };
/* Starts the name of a copy: see hold_still. No file that is saved can have it. */
#define COPY_PREFIX '\1'

/* A directory of the files API, alive while someone holds fd's flock. */
struct folder {
  int fd;
  char path[PATH_MAX];
};

struct files {
  struct items asked; /* the names given to kedge_write_path */
  struct items taken; /* those of the last call, if its files have gone and only such names have been given since */
  bool asked_before;  /* all of those were for an earlier call */
  bool leftovers;     /* writing may hold that call's files */
  bool spent;         /* nothing was wrong with that call's files, so only its step needs them */
  int64_t left_at;    /* that call's step */
  bool files_lost;    /* writing was deleted with some of this checkpoint's files */
  struct folder writing, reading;
};

struct files *kdg_new_files(void) {
  struct files *f = calloc(1, sizeof *f);
  if (f) f->writing.fd = f->reading.fd = -1;
  return f;
}

void kdg_free_files(struct files *f) {
  if (f) kdg_free_items(&f->asked), kdg_free_items(&f->taken);
  free(f);
}

static const char *staging(void) {
  const char *chosen = kdg_env("KEDGE_STAGING");
  return chosen ? chosen : "/dev/shm";
}

static int file_error(kedge_t *k, const char *action, const char *name) {
  return kdg_fail(k, KEDGE_ESYSTEM, "cannot %s \"%s\": %s; check the name, and that %s has room, or set KEDGE_STAGING", action, name, kdg_strerror(errno), staging());
}

/* A lock on a shared file system may be seen only on its own node, so a directory's name says which host and boot that is. */
static char node_tag[2 * 17];

static void tag_node(void) {
  char host[HOST_NAME_MAX + 1] = "", boot[64] = "";
  int fd = open("/proc/sys/kernel/random/boot_id", O_RDONLY | O_CLOEXEC);
  if (read(fd, boot, sizeof boot - 1) < 0) *boot = 0;
  kdg_close(&fd);
  gethostname(host, sizeof host - 1);
  snprintf(node_tag, sizeof node_tag, "%016" PRIx64 "-%016" PRIx64, kdg_hash(0, host), kdg_hash(0, boot));
}

/* Another user may have taken a name first. */
static int make_home(kedge_t *k, char home[PATH_MAX / 2]) {
  struct stat info;
  int end = snprintf(home, PATH_MAX / 2, "%s/kedge-%u", staging(), (unsigned)geteuid());
  if (*staging() != '/' || end + 2 >= PATH_MAX / 2)
    return kdg_fail(k, KEDGE_EINVAL, "KEDGE_STAGING is \"%.255s\"; give an absolute path of under 2,000 bytes", staging());
  for (int i = 0; i < 8 && (!i || info.st_uid != geteuid()); i++) {
    if (i) sprintf(home + end, "-%d", i);
    if ((mkdir(home, 0700) && errno != EEXIST) || lstat(home, &info)) return file_error(k, "create", home);
  }
  if (S_ISDIR(info.st_mode) && info.st_uid == geteuid() && !(info.st_mode & 077)) return KEDGE_OK;
  return kdg_fail(k, KEDGE_EDENIED, "%s is not this user's directory with mode 0700; have it removed", home);
}

static int new_folder(kedge_t *k, struct folder *folder) {
  static pthread_once_t tagged = PTHREAD_ONCE_INIT;
  pthread_once(&tagged, tag_node);
  char home[PATH_MAX / 2];
  int code = make_home(k, home);
  if (code) return code;
  /* An agent may delete the new directory before it is locked. */
  for (int tries = 0; tries < 16; tries++) {
    snprintf(folder->path, sizeof folder->path, "%s/files-%s-%016" PRIx64, home, node_tag, kdg_random());
    if (mkdir(folder->path, 0700)) break;
    folder->fd = open(folder->path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (folder->fd >= 0 && !flock(folder->fd, LOCK_EX | LOCK_NB) && !access(folder->path, F_OK)) return KEDGE_OK;
    kdg_close(&folder->fd);
  }
  return file_error(k, "create", folder->path);
}

static int remove_entry(const char *path, const struct stat *info, int type, struct FTW *position) {
  (void)info, (void)type, (void)position;
  remove(path);
  return 0;
}

static void remove_folder(struct folder *folder) {
  if (folder->fd >= 0) nftw(folder->path, remove_entry, 8, FTW_DEPTH | FTW_PHYS | FTW_MOUNT);
  kdg_close(&folder->fd);
}

/* Drops empty and "." parts, so "." itself becomes the empty name. */
static int clean_name(kedge_t *k, const char *name, char clean[MAX_FILE_NAME + 1]) {
  if (!kdg_is_name(name, MAX_FILE_NAME))
    return kdg_fail(k, KEDGE_EINVAL, "a file's name must be 1 to %d bytes of UTF-8, without control characters", MAX_FILE_NAME);
  char *end = clean;
  for (const char *part = name; *part; part += strspn(part, "/")) {
    size_t bytes = strcspn(part, "/");
    if (*name == '/' || (bytes == 2 && !strncmp(part, "..", 2)) || bytes > NAME_MAX)
      return kdg_fail(k, KEDGE_EINVAL, "the file name \"%s\" must be a relative path, with no \"..\" and no part over %d bytes", name, NAME_MAX);
    if (bytes > 1 || *part != '.') {
      if (end > clean) *end++ = '/';
      end = mempcpy(end, part, bytes);
    }
    part += bytes;
  }
  *end = 0;
  return KEDGE_OK;
}

static int make_parents(kedge_t *k, const struct folder *folder, char *name) {
  for (char *slash = name; (slash = strchr(slash, '/')); *slash++ = '/') {
    *slash = 0;
    if (mkdirat(folder->fd, name, 0700) && errno != EEXIST) return file_error(k, "create the directory", name);
  }
  return KEDGE_OK;
}

static int give_path(kedge_t *k, const struct folder *folder, const char *name, char *path, size_t capacity) {
  size_t needed = strlen(folder->path) + 1 + strlen(name) + 1;
  if (!path || capacity < needed) return kdg_fail(k, KEDGE_EINVAL, "the path of \"%s\" takes %zu bytes; pass a longer buffer", name, needed);
  snprintf(path, capacity, "%s%s%s", folder->path, *name ? "/" : "", name);
  return KEDGE_OK;
}

static int name_clash(kedge_t *k, const char *name) {
  return kdg_fail(k, KEDGE_EINVAL, "\"%s\" names both a region and a file; rename one", name);
}

/* Site cleaners, such as logind's RemoveIPC, empty /dev/shm under running jobs. */
static bool is_deleted(const struct folder *folder) { return folder->fd >= 0 && access(folder->path, F_OK); }

/* Forgets the files of the next checkpoint. */
void kdg_drop_files(kedge_t *k) {
  remove_folder(&k->files->writing);
  kdg_free_items(&k->files->asked);
  kdg_free_items(&k->files->taken);
  k->files->asked_before = k->files->leftovers = k->files->files_lost = k->files->spent = false;
}

/* Deletes a call's files, unless the agent has them. Their names stay, so that a second try is not saved without them. */
void kdg_spend_files(kedge_t *k, int64_t step) {
  remove_folder(&k->files->writing);
  kdg_free_items(&k->files->taken);
  k->files->asked_before = k->files->spent = true;
  k->files->leftovers = k->files->files_lost = false;
  k->files->left_at = step;
}

/* A call with another step is no second try. */
void kdg_retire_files(kedge_t *k, int64_t step) {
  if (step == k->files->left_at) return;
  kdg_free_items(&k->files->taken);
  if (k->files->spent) kdg_drop_files(k);
}

/* A routine that writes files writes them twice. The agent has the first ones, so no name may be new. */
int kdg_drop_second_files(kedge_t *k, int code) {
  for (const struct item *asked = k->files->asked.at; !code && asked < k->files->asked.at + k->files->asked.count; asked++)
    if (!asked->placed) code = kdg_fail(k, KEDGE_EINVAL, "the file \"%.255s\" was written only in the second run of a save's routine; write it before the loop", asked->name);
  remove_folder(&k->files->writing);
  return code;
}

void kdg_drop_restored_files(kedge_t *k) { remove_folder(&k->files->reading); }

int kdg_files_fd(const kedge_t *k) { return k->files->writing.fd; }

void kdg_disown_files(kedge_t *k) { k->files->writing.fd = -1; }

/* The agent deletes both once their locks are free, which keeps that work out of the pause. */
void kdg_close_folders(kedge_t *k) {
  kdg_close(&k->files->writing.fd);
  kdg_close(&k->files->reading.fd);
}

bool kdg_forget_path(kedge_t *k, const char *name) {
  char clean[MAX_FILE_NAME + 1];
  return k->files->asked.count + k->files->taken.count && !clean_name(k, name, clean) && kdg_remove(&k->files->asked, clean) + kdg_remove(&k->files->taken, clean);
}

static int remove_leftover(const char *path, const struct stat *info, int type, struct FTW *position) {
  (void)position;
  if (type != FTW_D && type != FTW_DNR && type != FTW_NS && info->st_mtime == LEFT_OVER) unlink(path);
  return 0;
}

/* Deletes what a failed call has left at or under a name. */
static void drop_leftovers(kedge_t *k, const char *name) {
  char path[2 * PATH_MAX];
  snprintf(path, sizeof path, "%s/%s", k->files->writing.path, name);
  if (k->files->leftovers && k->files->writing.fd >= 0) nftw(path, remove_leftover, 8, FTW_PHYS | FTW_MOUNT);
}

static int tag_leftover(const char *path, const struct stat *info, int type, struct FTW *position) {
  (void)info;
  if (type == FTW_D || type == FTW_DNR) return 0;
  if (path[position->base] == COPY_PREFIX || utimensat(AT_FDCWD, path, (struct timespec[]){{0, UTIME_OMIT}, {LEFT_OVER, 0}}, AT_SYMLINK_NOFOLLOW)) unlink(path);
  return 0;
}

/* Keeps the files of a call that failed, in case the program mends the fault and calls again with that step. */
void kdg_leave_files(kedge_t *k, int64_t step, bool sound) {
  if (k->files->leftovers && step != k->files->left_at) drop_leftovers(k, "");
  k->files->leftovers = k->files->writing.fd >= 0;
  k->files->asked_before = k->files->leftovers || k->files->spent;
  k->files->spent |= sound, k->files->left_at = step;
  if (k->files->leftovers) nftw(k->files->writing.path, tag_leftover, 8, FTW_PHYS | FTW_MOUNT);
}

/* Notes that the next checkpoint must have this file. */
static int expect_file(kedge_t *k, const char *name) {
  if (k->files->spent && !k->files->leftovers) k->files->taken = k->files->asked, k->files->asked = (struct items){0};
  if (!kdg_find(&k->files->taken, name)) kdg_free_items(&k->files->taken); /* files under other names are no second try */
  if (k->files->asked_before) kdg_free_items(&k->files->asked), k->files->asked_before = k->files->spent = false;
  if (is_deleted(&k->files->writing)) kdg_close(&k->files->writing.fd), k->files->files_lost |= k->files->asked.count > 0;
  int code = k->files->writing.fd < 0 ? new_folder(k, &k->files->writing) : KEDGE_OK;
  if (code || kdg_find(&k->files->asked, name)) return code;
  /* What was written for a call that failed must not pass for this call's. */
  drop_leftovers(k, name);
  return kdg_add(&k->files->asked, name) ? KEDGE_OK : kdg_fail_errno(k, "remember the file");
}

int kedge_write_path(kedge_t *k, const char *name, char *path, size_t capacity) {
  char clean[MAX_FILE_NAME + 1];
  if (path && capacity && path != name) *path = 0;
  int code = kdg_usable(k);
  if (!code) code = clean_name(k, name, clean);
  if (!code && kdg_find(&k->regions->list, clean)) code = name_clash(k, clean);
  if (!code) code = expect_file(k, clean);
  if (!code) code = make_parents(k, &k->files->writing, clean);
  return code ? code : give_path(k, &k->files->writing, clean, path, capacity);
}

int kedge_read_path(kedge_t *k, const char *name, char *path, size_t capacity) {
  char clean[MAX_FILE_NAME + 1];
  if (path && capacity && path != name) *path = 0;
  int code = kdg_usable(k);
  if (!code) code = clean_name(k, name, clean);
  if (code) return code;
  if (is_deleted(&k->files->reading))
    return kdg_fail(k, KEDGE_ESYSTEM, "something deleted the restored files in %s, as logind's RemoveIPC does; restore again", k->files->reading.path);
  if (k->files->reading.fd < 0 || faccessat(k->files->reading.fd, *clean ? clean : ".", F_OK, 0))
    return kdg_fail(k, KEDGE_EMISMATCH, "no file \"%s\" has been restored to rank %d; restore first, and see kedge_saved_entry", name, k->rank);
  return give_path(k, &k->files->reading, clean, path, capacity);
}

static int list_directory(kedge_t *k, const char *directory, size_t most, struct items *files);

static void note_written(kedge_t *k, const char *name) {
  struct item *asked = kdg_find(&k->files->asked, name);
  if (asked) asked->placed = true;
}

static int list_entry(kedge_t *k, const char *name, size_t most, struct items *files) {
  struct stat info;
  if (!kdg_is_name(name, MAX_FILE_NAME))
    return kdg_fail(k, KEDGE_EINVAL, "a file's name in %s is over %d bytes or is not plain UTF-8; rename it", k->files->writing.path, MAX_FILE_NAME);
  if (fstatat(k->files->writing.fd, name, &info, AT_SYMLINK_NOFOLLOW)) return file_error(k, "examine", name);
  if (S_ISDIR(info.st_mode)) return list_directory(k, name, most, files);
  if (!S_ISREG(info.st_mode)) return kdg_fail(k, KEDGE_EINVAL, "\"%s\" is a link or a special file; only regular files can be saved", name);
  if (kdg_find(&k->regions->list, name)) return name_clash(k, name);
  if (k->regions->list.count + files->count >= MAX_ENTRIES)
    return kdg_fail(k, KEDGE_EINVAL, "a rank can save %d regions and files at most; merge some", MAX_ENTRIES);
  struct item *file = kdg_add(files, name);
  if (!file) return kdg_fail_errno(k, "list the files");
  note_written(k, name);
  file->bytes = (uint64_t)info.st_size;
  file->mtime_ns = info.st_mtim.tv_sec * SECOND + info.st_mtim.tv_nsec;
  return KEDGE_OK;
}

static int is_child(const struct dirent *e) { return strcmp(e->d_name, ".") && strcmp(e->d_name, ".."); }
static int by_name(const struct dirent **a, const struct dirent **b) { return strcmp((*a)->d_name, (*b)->d_name); }

static int list_directory(kedge_t *k, const char *directory, size_t most, struct items *files) {
  struct dirent **children;
  int code = KEDGE_OK, count = scandirat(k->files->writing.fd, *directory ? directory : ".", &children, is_child, by_name);
  if (count < 0) return file_error(k, "list", directory);
  size_t before = files->count;
  for (int i = 0; i < count; free(children[i++])) {
    char *name;
    if (code || files->count > most) continue;
    if (asprintf(&name, "%s%s%s", directory, *directory ? "/" : "", children[i]->d_name) < 0) code = kdg_fail_errno(k, "list the files");
    else code = list_entry(k, name, most, files), free(name);
  }
  free(children);
  if (files->count > before) note_written(k, directory);
  return code;
}

/* To keep or delete so many would take as long as to save them. The agent deletes a directory whose lock is free. */
static int refuse_many(kedge_t *k, int64_t step) {
  kdg_close(&k->files->writing.fd);
  kdg_spend_files(k, step);
  return kdg_fail(k, KEDGE_EINVAL, "rank %d has over %d files, for which a call cannot be brief; write them again and pass KEDGE_REQUIRED, or merge some",
                  k->rank, MAX_BRIEF_FILES);
}

/* Lists every file, not only those whose paths were asked for: a library may
 * write others beside them. */
int kdg_list_files(kedge_t *k, int64_t step, bool required, struct items *files) {
  if (k->files->files_lost || is_deleted(&k->files->writing))
    return kdg_fail(k, KEDGE_SKIPPED, "something deleted this checkpoint's files in %s, as logind's RemoveIPC does; the next starts anew", staging());
  if (step != k->files->left_at) drop_leftovers(k, "");
  for (size_t i = 0; i < k->files->asked.count; i++) k->files->asked.at[i].placed = false;
  size_t most = required ? SIZE_MAX : MAX_BRIEF_FILES;
  int code = k->files->writing.fd < 0 || k->files->asked.count > most ? KEDGE_OK : list_directory(k, "", most, files);
  if (k->files->asked.count > most || files->count > most) return refuse_many(k, step);
  struct list missing = {0};
  FOR_ITEMS(asked, &k->files->asked)
    if (!asked->placed) kdg_list(&missing, *asked->name ? asked->name : ".");
  bool all_written = !missing.count;
  for (const struct item *taken = k->files->taken.at; all_written && taken < k->files->taken.at + k->files->taken.count; taken++)
    if (!kdg_find(&k->files->asked, taken->name) && !kdg_find(files, taken->name)) kdg_list(&missing, *taken->name ? taken->name : ".");
  if (code || !missing.count) return code;
  if (all_written || (k->files->spent && !k->files->leftovers))
    return kdg_fail(k, KEDGE_EINVAL, "rank %d's last call had this step too, and took its files; write %s again, or withdraw it with kedge_drop (Unprotect in Go)",
                    k->rank, missing.text);
  return kdg_fail(k, KEDGE_EINVAL, "rank %d asked for the path of %s, and wrote no file there; write it, or withdraw it with kedge_drop (Unprotect in Go)", k->rank,
                  missing.text);
}

/* The kernel grants a read lease only while no descriptor or mapping can write to the file. If someone
 * opens it during the lease, the holder gets a signal, so that must be one that is ignored by default. */
static bool is_closed(int fd) {
  bool leased = !fcntl(fd, F_SETSIG, SIGURG) && !fcntl(fd, F_SETLEASE, F_RDLCK);
  if (leased) fcntl(fd, F_SETLEASE, F_UNLCK);
  return leased;
}

/* A file that is still open can change without a new time. So the agent takes its bytes from a copy, which is named by its offset. */
static int hold_still(kedge_t *k, const struct item *file) {
  int fd = openat(k->files->writing.fd, file->name, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (fd < 0) return file_error(k, "read", file->name);
  if (is_closed(fd)) return close(fd), KEDGE_OK;
  char name[32];
  snprintf(name, sizeof name, "%c%" PRIu64, COPY_PREFIX, file->offset);
  int copy = kdg_fits_file_limit(file->bytes) ? openat(k->files->writing.fd, name, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600) : -1;
  uint64_t left = file->bytes;
  errno = copy < 0 ? errno : ENODATA;
  for (ssize_t sent; copy >= 0 && left && (sent = sendfile(copy, fd, NULL, left)) > 0;) left -= (uint64_t)sent;
  int code = left || close(copy) ? file_error(k, "copy the open file", file->name) : KEDGE_OK;
  if (left) kdg_close(&copy);
  close(fd);
  return code;
}

/* After the rename, a stale path cannot change what the agent is reading. */
int kdg_take_files(kedge_t *k, const struct items *files) {
  if (k->files->writing.fd < 0) return KEDGE_OK;
  for (const struct item *file = files->at; file < files->at + files->count; file++) {
    int code = file->bytes ? hold_still(k, file) : KEDGE_OK;
    if (code) return code;
  }
  struct folder taken = k->files->writing;
  sprintf(strrchr(taken.path, '-'), "-%016" PRIx64, kdg_random());
  if (rename(k->files->writing.path, taken.path)) return file_error(k, "rename", k->files->writing.path);
  k->files->writing = taken;
  return KEDGE_OK;
}

static int restore_file(kedge_t *k, const char *name, const char *data, uint64_t bytes) {
  char clean[MAX_FILE_NAME + 1];
  int code = clean_name(k, name, clean);
  if (!code && k->files->reading.fd < 0) code = new_folder(k, &k->files->reading);
  if (!code) code = make_parents(k, &k->files->reading, clean);
  if (code) return code;
  int fd = kdg_fits_file_limit(bytes) ? openat(k->files->reading.fd, clean, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600) : -1;
  ssize_t wrote = 0;
  while (fd >= 0 && bytes && (wrote = write(fd, data, bytes)) > 0) data += wrote, bytes -= (uint64_t)wrote;
  if (fd < 0 || bytes) code = file_error(k, "restore", name);
  kdg_close(&fd);
  return code;
}

int kdg_restore_files(kedge_t *k, struct mapping *buffer) {
  int code = KEDGE_OK;
  for (const struct entry *e = k->regions->saved.view.entries; !code && e < k->regions->saved.view.entries + k->regions->saved.view.table->entries; e++) {
    if (!e->is_file) continue;
    kdg_populate(buffer, e->offset, e->bytes);
    code = restore_file(k, k->regions->saved.view.names + e->name_at, buffer->base + e->offset, e->bytes);
  }
  return code;
}

void kedge_discard_files(kedge_t *k) { kdg_drop_files(k); }
