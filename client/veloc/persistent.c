#define _GNU_SOURCE
#include "persistent.h"

#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char directory[PATH_MAX]; /* empty if it is not set */
static unsigned own_id;
static double interval_s;
static time_t last_flush;

/* The copy runs beside the program, as it does in the real library. */
static struct {
  bool started, ok, moved;
  atomic_bool busy;
  pthread_t thread;
  pid_t process; /* which has that thread, unlike its children */
  int source; /* keeps the file, which Kedge takes away */
  char original[PATH_MAX], partial[PATH_MAX], link[PATH_MAX];
} flush;

__attribute__((format(printf, 2, 3))) static bool print_path(char path[PATH_MAX], const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  int length = vsnprintf(path, PATH_MAX, format, arguments);
  va_end(arguments);
  return length < PATH_MAX || dropin_fail("the path %.200s is over %d bytes; shorten it", path, PATH_MAX - 1);
}

static bool absolute(const char *name, char path[PATH_MAX]) {
  char here[PATH_MAX];
  if (*name == '/') return print_path(path, "%s", name);
  return getcwd(here, sizeof here) ? print_path(path, "%s/%s", here, name) : dropin_fail("find the working directory: %m");
}

bool persistent_open(unsigned id) {
  own_id = id;
  interval_s = *directory = 0;
  last_flush = time(NULL);
  const char *named = settings_get("VELOC_PERSISTENT"), *interval = settings_get("VELOC_PERSISTENT_INTERVAL");
  if (interval && atoi(interval) < 0) return true; /* VeloC's way to turn it off */
  return settings_number("VELOC_PERSISTENT_INTERVAL", &interval_s) && (!named || absolute(named, directory));
}

bool persistent_path(const char *name, int version, char path[PATH_MAX]) {
  return print_path(path, "%s/%s-%u-%d.dat", directory, name, own_id, version);
}

static bool link_to(const char *target) {
  unlink(flush.link);
  return dropin_make_parents(flush.link) && (symlink(target, flush.link) == 0 || dropin_fail("create %s: %m", flush.link));
}

/* The version is listed before it replaces a file, which could otherwise pass for an edit of the version before. */
static bool move_to_original(void) {
  struct parents parents = {0};
  flush.moved = true;
  bool ok = link_to(flush.partial) && (rename(flush.partial, flush.original) == 0 || dropin_fail("write %s: %m", flush.original)) &&
            link_to(flush.original) && dropin_sync(flush.original) && parents_add(&parents, flush.original) &&
            parents_add(&parents, flush.link);
  return parents_sync(&parents) && ok;
}

static void *copy_out(void *unused) {
  char source[32];
  struct stat info;
  snprintf(source, sizeof source, "/proc/self/fd/%d", flush.source);
  flush.ok = fstat(flush.source, &info) == 0 && dropin_make_parents(flush.partial) && dropin_copy(source, flush.partial, info.st_mode) &&
             dropin_sync(flush.partial) && (access(flush.original, F_OK) == 0 || move_to_original());
  close(flush.source);
  flush.busy = false;
  return unused;
}

bool persistent_flush(const char *name, int version, const char *routed, const char *original) {
  if (!*directory) return true;
  if (!persistent_path(name, version, flush.link)) return false;
  unlink(flush.link); /* an earlier run's, of other work */
  if (difftime(time(NULL), last_flush) < interval_s) return true;
  last_flush = time(NULL);
  flush.process = getpid();
  if (!absolute(original, flush.original) || !print_path(flush.partial, "%s.kedge-new-%u", flush.original, own_id)) return false;
  if ((flush.source = open(routed, O_RDONLY | O_CLOEXEC)) < 0) return dropin_fail("%s was routed, but cannot be read: %m", original);
  flush.moved = false;
  flush.busy = true;
  flush.started = !(errno = pthread_create(&flush.thread, NULL, copy_out, NULL));
  if (flush.started) return true;
  dropin_fail("start to copy %s: %m", original);
  close(flush.source);
  return flush.busy = false;
}

bool persistent_is_busy(void) { return flush.busy; }

bool persistent_settle(bool saved) {
  if (!flush.started) return true;
  flush.started = false;
  pthread_join(flush.thread, NULL);
  bool ok = flush.ok && (flush.moved || !saved || move_to_original());
  unlink(flush.partial);
  if (!saved && flush.moved) unlink(flush.link); /* so that nothing restarts from it */
  return ok;
}

/* The real library's backend finishes the copy of a program that exits without finalizing. */
__attribute__((destructor)) static void finish_flush(void) {
  enum { PATIENCE_S = 10 };
  if (flush.started && flush.process == getpid())
    persistent_settle(kedge_wait(dropin.kedge, KEDGE_SAVED, PATIENCE_S, NULL) == KEDGE_OK);
}

/* A link is made after its file, so a file that is newer has been written again. */
static bool is_changed_since_linked(const char *path) {
  struct stat link, file;
  return lstat(path, &link) == 0 && S_ISLNK(link.st_mode) && stat(path, &file) == 0 && dropin_mtime_ns(&file) > dropin_mtime_ns(&link);
}

/* Fails unless the file is exactly as long as its header says: the real library writes in place. */
static bool read_header(FILE *file, const char *name, struct entries *regions) {
  struct stat info;
  size_t count, total = 0, bytes;
  if (fstat(fileno(file), &info) != 0 || fread(&count, sizeof count, 1, file) != 1 || count > (size_t)info.st_size) return false;
  for (int id; count-- > 0; total += bytes)
    if (fread(&id, sizeof id, 1, file) != 1 || fread(&bytes, sizeof bytes, 1, file) != 1 || bytes > (size_t)info.st_size ||
        !entries_add(regions, region_entry(name, id, NULL, bytes)))
      return false;
  return ftell(file) + total == (size_t)info.st_size;
}

/* With copies NULL, only checks. */
static bool read_version(const char *name, int version, struct entries *copies) {
  char path[PATH_MAX];
  struct stat info;
  if (!persistent_path(name, version, path) || lstat(path, &info) != 0) return false;
  if (S_ISLNK(info.st_mode)) return access(path, R_OK) == 0 && !is_changed_since_linked(path);
  FILE *file = fopen(path, "re");
  struct entries regions = {0};
  bool ok = file && read_header(file, name, &regions) && (!copies || copies_reserve(copies, &regions));
  for (size_t i = 0; ok && copies && i < copies->count; i++) ok = fread(copies->at[i].ptr, 1, copies->at[i].bytes, file) == copies->at[i].bytes;
  if (file) fclose(file);
  entries_clear(&regions);
  return ok;
}

bool persistent_read(const char *name, int version, struct entries *copies) {
  return read_version(name, version, copies) || dropin_fail("version %d of %s in %s is not whole", version, name, directory);
}

/* The newest version up to limit of which any process has a file, or -1. */
static int newest_listed(const char *name, int limit) {
  int newest = -1, version;
  size_t length = strlen(name);
  DIR *dir = opendir(directory);
  for (struct dirent *e; dir && (e = readdir(dir));)
    if (!strncmp(e->d_name, name, length) && sscanf(e->d_name + length, "-%*[0-9agec]-%d.dat", &version) == 1 && version <= limit &&
        version > newest)
      newest = version;
  if (dir) closedir(dir);
  return newest;
}

bool persistent_is_edited(const char *name, int version) {
  char path[PATH_MAX], original[PATH_MAX];
  if (!*directory || !persistent_path(name, version, path) || !is_changed_since_linked(path) || !realpath(path, original)) return false;
  bool edited = newest_listed(name, INT_MAX) == version;
  dropin_fail("%s has changed since version %d of %s was saved%s", original, version, name,
              edited ? ", so the restart reads it" : ", perhaps by a later version; the restart reads Kedge's copy");
  return edited;
}

int persistent_find(const char *name, int limit, bool *any) {
  *any = false;
  for (int version = limit; *directory; version--) {
    if (dropin.rank == 0) version = newest_listed(name, version);
    if (dropin.comm != MPI_COMM_NULL) MPI_Bcast(&version, 1, MPI_INT, 0, dropin.comm);
    if (version < 0) break;
    *any = true;
    if (dropin_everywhere(read_version(name, version, NULL))) return version;
    dropin_tell("version %d of %s in %s is not whole for every rank", version, name, directory);
    if (dropin.comm == MPI_COMM_NULL) break; /* the others would not follow */
  }
  return -1;
}
