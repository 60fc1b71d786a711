/* What is in a checkpoint's way, and is not Kedge's to delete, goes to DIR/.kedge-kept/TIME/NAME. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fts.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#include "own.h"

static char occasion[48], example[SCR_MAX_FILENAME];

void aside_begin(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  size_t length = strftime(occasion, sizeof occasion, "%Y%m%d-%H%M%S", gmtime_r(&now.tv_sec, &(struct tm){0}));
  snprintf(occasion + length, sizeof occasion - length, ".%09ld", now.tv_nsec);
  MPI_Bcast(occasion, sizeof occasion, MPI_CHAR, 0, dropin.comm);
  *example = 0;
}

void aside_end(void) {
  if (dropin_share_first(example, sizeof example))
    dropin_tell("files that were in a checkpoint's way have been kept, such as %s; delete them when you no longer need them", example);
}

static bool move_to(const char *folder, const struct dataset *d, const char *key, char kept[SCR_MAX_FILENAME]) {
  char own[SCR_MAX_FILENAME], kept_key[2 * KEY_BYTES];
  const char *routed = routed_directory_above(d, key);
  int base = routed_file(routed ? routed : key).base;
  snprintf(kept_key, sizeof kept_key, "%.*s/.kedge-kept/%s%s", base, key, folder, key + base);
  if (!own_path(key, own) || !own_path(kept_key, kept) || !dropin_make_private_parents(kept)) return false;
  /* Two ranks may have routed directories of which one is inside the other. */
  if (!dropin_move(own, kept) && errno != ENOENT) return dropin_fail("move %s to %s: %m", own, kept);
  struct parents parents = {0};
  bool ok = parents_add(&parents, kept);
  return parents_sync(&parents) && ok;
}

bool set_aside(const struct dataset *d, const char *key) { return move_to(occasion, d, key, example); }

static bool find_in_folders(const char *kept, const struct file *f, const char *rest, char path[SCR_MAX_FILENAME]) {
  DIR *dir = opendir(kept);
  bool found = false;
  struct stat info;
  for (struct dirent *e; dir && !found && (e = readdir(dir));)
    found = *e->d_name != '.' && snprintf(path, SCR_MAX_FILENAME, "%s/%s%s", kept, e->d_name, rest) < SCR_MAX_FILENAME &&
            lstat(path, &info) == 0 && has_stamp(f->bytes, f->mtime_ns, &info);
  if (dir) closedir(dir);
  return found;
}

bool find_aside(const struct file *f, char path[SCR_MAX_FILENAME]) {
  /* Another rank, or another checkpoint, may have routed any directory above the file. */
  for (const char *rest = f->key; (rest = strchr(rest + 1, '/'));) {
    char key[2 * KEY_BYTES], kept[SCR_MAX_FILENAME];
    snprintf(key, sizeof key, "%.*s/.kedge-kept", (int)(rest - f->key), f->key);
    if (own_path(key, kept) && find_in_folders(kept, f, rest, path)) return true;
  }
  return false;
}

static bool sweep_entry(const struct dataset *d, const char *key, const FTSENT *entry, bool all) {
  char kept[SCR_MAX_FILENAME];
  struct writer w = writer_of(key);
  if (entry->fts_errno) return entry->fts_errno == ENOENT || dropin_fail("read %s: %s", entry->fts_path, strerror(entry->fts_errno));
  if (entry->fts_info == FTS_D || !(all || w.path)) return true;
  if (entry->fts_info == FTS_DP) return rmdir(entry->fts_path), true;
  /* Each checkpoint may drop files of the one before, so those share one folder, where they take no more room than they did. */
  bool earlier = w.path && w.state != OUTPUT && w.number < d->number && has_stamp(w.bytes, w.mtime_ns, entry->fts_statp);
  return earlier ? move_to("earlier", d, key, kept) : set_aside(d, key);
}

static bool is_at_or_above(const char *dir, const char *path) {
  char real[PATH_MAX];
  size_t length = strlen(dir);
  return realpath(path, real) && !strncmp(real, dir, length) && (length == 1 || !real[length] || real[length] == '/');
}

/* Whether the store's name may lead through a symbolic link. */
static bool leads_to_store(const char *link) {
  char real[PATH_MAX], name[PATH_MAX];
  if (!getenv("KEDGE_STORE") || !realpath(link, real)) return false;
  for (char *end = name + snprintf(name, sizeof name, "%.*s", PATH_MAX - 1, getenv("KEDGE_STORE")); end; end = strrchr(name, '/')) {
    *end = 0;
    if (is_at_or_above(real, name)) return true;
  }
  return false;
}

/* A file of `kedge run --output`, or one that is kept beside it: see client/c/outputs/run_file.h. */
static bool is_of_an_output(const char *path) {
  char home[PATH_MAX + 16];
  const char *base = basename(path), *end = strstr(base, ".cut-") ?: strchr(base, 0);
  snprintf(home, sizeof home, "%.*s.%.*s.kedge", (int)(base - path), path, (int)(end - base), base);
  return getenv("KEDGE_OUTPUT_0") && (strstr(base, ".kedge") || access(home, F_OK) == 0);
}

bool is_kedges(const char *path, mode_t mode) {
  char store[PATH_MAX];
  return !strncmp(basename(path), ".kedge-", strlen(".kedge-")) || is_of_an_output(path) || (S_ISLNK(mode) && leads_to_store(path)) ||
         (S_ISDIR(mode) && getenv("KEDGE_STORE") && realpath(getenv("KEDGE_STORE"), store) && !strcmp(path, store));
}

bool holds_job(const char *real) { return is_at_or_above(real, ".") || is_at_or_above(real, prefix()); }

static bool sweep(const struct dataset *d, const char *routed, const struct list *paths, bool all) {
  char own[SCR_MAX_FILENAME], root[PATH_MAX];
  if (!own_path(routed, own)) return false;
  if (!realpath(own, root)) return errno == ENOENT || dropin_fail("look at %s: %m", own);
  if (holds_job(root)) return true;
  FTS *walk = fts_open((char *[]){root, NULL}, FTS_PHYSICAL | FTS_NOCHDIR, NULL);
  bool ok = walk || dropin_fail("read %s: %m", root);
  for (FTSENT *entry; ok && (entry = fts_read(walk));) {
    char key[KEY_BYTES + PATH_MAX];
    snprintf(key, sizeof key, "%s%s", routed, entry->fts_path + strlen(root));
    if (is_kedges(entry->fts_path, entry->fts_info == FTS_NS ? 0 : entry->fts_statp->st_mode)) fts_set(walk, entry, FTS_SKIP);
    else if (!list_find(paths, hash_of(key), sizeof(uint64_t))) ok = sweep_entry(d, key, entry, all);
  }
  if (walk) fts_close(walk);
  return ok;
}

static bool sweep_beside_path(const struct dataset *d, struct file routed) {
  char key[KEY_BYTES + NAME_MAX], path[SCR_MAX_FILENAME];
  snprintf(key, sizeof key, "%.*s/", routed.base, routed.key);
  if (!own_path(key, path)) return false;
  DIR *dir = opendir(path);
  bool ok = dir || errno == ENOENT || dropin_fail("read %s: %m", path);
  for (struct dirent *e; ok && dir && (e = readdir(dir));) {
    strcpy(key + routed.base + 1, e->d_name);
    struct writer w = writer_of(key);
    if (w.beside == routed.slot && w.state != OUTPUT && !list_find(&d->paths, hash_of(key), sizeof(uint64_t))) ok = set_aside(d, key);
  }
  if (dir) closedir(dir);
  return ok;
}

bool sweep_beside(const struct dataset *d) {
  struct list slots = {0};
  bool ok = writers_list_beside(d, &slots);
  aside_begin();
  FOR_EACH_STRING(key, d->keys) ok = ok && (!list_find(&slots, hash_of(key), sizeof(uint64_t)) || sweep_beside_path(d, routed_file(key)));
  aside_end();
  list_clear(&slots);
  return dropin_everywhere(ok);
}

bool sweep_directories(const struct dataset *d, bool all) {
  struct list paths = {0};
  bool ok = dataset_list_paths(d, &paths);
  FOR_EACH_FILE(f, d) ok = ok && (!is_routed_directory(d, &f) || sweep(d, f.key, &paths, all));
  list_clear(&paths);
  return dropin_everywhere(ok);
}
