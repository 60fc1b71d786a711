/* Finding out what the program has written: the routed paths, what is below them, and what it put beside them. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <fts.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "own.h"

enum { REPEAT = 1, REPEATED }; /* a lower rank has routed the path too, or only higher ones */

static int by_hash_then_position(const void *a, const void *b, void *hashes) {
  int i = *(const int *)a, j = *(const int *)b;
  uint64_t x = ((uint64_t *)hashes)[i], y = ((uint64_t *)hashes)[j];
  return x != y ? (x > y) - (x < y) : i - j;
}

/* Collective: for each of this rank's keys, whether another rank has routed it too. NULL without memory. */
static char *find_repeats(const struct dataset *d) {
  int size, count = (int)argz_count(d->keys.argz, d->keys.bytes), total = 0;
  MPI_Comm_size(dropin.comm, &size);
  MPI_Allreduce(&count, &total, 1, MPI_INT, MPI_SUM, dropin.comm);
  bool root = dropin.rank == 0;
  size_t room = (size_t)(root ? total : count) + 1;
  uint64_t *hashes = calloc(room, sizeof *hashes), *next = hashes;
  char *repeats = calloc(room, 1);
  int *counts = calloc(root ? 2 * (size_t)size + room : 1, sizeof *counts);
  if (dropin_everywhere((hashes && repeats && counts) || dropin_no_memory())) {
    int *offsets = root ? counts + size : NULL, *order = root ? offsets + size : NULL;
    FOR_EACH_STRING(key, d->keys) *next++ = hash_of(key);
    MPI_Gather(&count, 1, MPI_INT, counts, 1, MPI_INT, 0, dropin.comm);
    for (int rank = 1; root && rank < size; rank++) offsets[rank] = offsets[rank - 1] + counts[rank - 1];
    MPI_Gatherv(root ? MPI_IN_PLACE : hashes, count, MPI_UINT64_T, hashes, counts, offsets, MPI_UINT64_T, 0, dropin.comm);
    for (int i = 0; root && i < total; i++) order[i] = i;
    if (root) qsort_r(order, total, sizeof *order, by_hash_then_position, hashes);
    for (int i = total - 1; root && i > 0; i--)
      if (hashes[order[i]] == hashes[order[i - 1]]) repeats[order[i]] = REPEAT, repeats[order[i - 1]] = REPEATED;
    MPI_Scatterv(repeats, counts, offsets, MPI_CHAR, root ? MPI_IN_PLACE : repeats, count, MPI_CHAR, 0, dropin.comm);
  } else {
    free(repeats);
    repeats = NULL;
  }
  free(hashes);
  free(counts);
  return repeats;
}

/* Each writer syncs, since a parallel file system flushes only the caller's node. */
static bool sync_routed(const char *path, const struct stat *info) {
  if (!S_ISDIR(info->st_mode)) return dropin_sync(path);
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  bool ok = (fd >= 0 && syncfs(fd) == 0) || dropin_fail("sync %s: %m", path);
  if (fd >= 0) close(fd);
  return ok;
}

/* A link to a path that was routed must lead to that file's own path, as it would with the real library. */
static bool redirect_link(const struct dataset *d, const char *link, struct stat *info) {
  char text[PATH_MAX] = "", staging[48];
  int length = snprintf(staging, sizeof staging, "/.kedge-new/%" PRIx64 "/", d->token);
  char *from = readlink(link, text, sizeof text - 1) > 0 ? strstr(text, staging) : NULL;
  if (!from) return true;
  const char *rest = strchrnul(from + length, '/');
  memmove(from, rest, strlen(rest) + 1);
  return (unlink(link) == 0 && symlink(text, link) == 0 && lstat(link, info) == 0) || dropin_fail("link %s to %s: %m", link, text);
}

/* Each routed path is staged apart, so such a link leads nowhere until both are in place. */
static bool links_to_neighbour(const struct dataset *d, const char *key, const char *link) {
  char target[2 * KEY_BYTES] = "";
  int length = snprintf(target, KEY_BYTES, "%.*s/", routed_file(key).base, key);
  return readlink(link, target + length, KEY_BYTES - 1) > 0 && strcmp(target, key) && dataset_has_key(d, target);
}

static bool check_routed(const struct dataset *d) {
  char path[SCR_MAX_FILENAME];
  struct stat info;
  FOR_EACH_STRING(key, d->keys) {
    if (!dataset_written_path(d, key, path)) return false;
    if (d->where == STAGED && links_to_neighbour(d, key, path)) continue;
    if (stat(path, &info) != 0)
      return dropin_fail("%s was routed for %s, but not written; open the path that SCR_Route_file returns", basename(path), d->name);
    if (d->where != IN_KEDGE && !sync_routed(path, &info)) return false;
  }
  return true;
}

static bool list_entry(struct dataset *d, struct file f, const FTSENT *entry, bool is_routed, bool written) {
  if (entry->fts_info == FTS_DP) return true;
  if (!written && (entry->fts_errno == ENOENT || entry->fts_errno == ENOTDIR)) return true;
  if (entry->fts_errno) return dropin_fail("read %s: %s", entry->fts_path, strerror(entry->fts_errno));
  if (written && d->where == STAGED && S_ISLNK(entry->fts_statp->st_mode) && !redirect_link(d, entry->fts_path, entry->fts_statp)) return false;
  char own[SCR_MAX_FILENAME];
  if (written && d->where == STAGED && !d->seeded && !(own_path(f.key, own) && dropin_inherit_rights(own, entry->fts_path, true) && lstat(entry->fts_path, entry->fts_statp) == 0)) return false;
  f.mode = entry->fts_statp->st_mode, f.bytes = entry->fts_statp->st_size, f.mtime_ns = dropin_mtime_ns(entry->fts_statp);
  if (d->where == IN_KEDGE && S_ISDIR(f.mode) && !dataset_has_key(d, f.key) && !routed_directory_above(d, f.key))
    return true; /* Kedge made it */
  if (written && d->where != IN_KEDGE && S_ISREG(f.mode) && !is_routed && !dropin_sync(entry->fts_path)) return false;
  if (written && d->held) rights_note(d, entry->fts_path, entry->fts_statp);
  return dataset_add_file(d, &f);
}

/* Lists root, whose key is the first `length` bytes of routed's. What the program has written is synced. */
static bool list_tree(struct dataset *d, char *root, struct file routed, int length, bool written) {
  FTS *walk = fts_open((char *[]){root, NULL}, FTS_PHYSICAL | FTS_NOCHDIR, NULL);
  bool ok = walk || dropin_fail("read %s: %m", root);
  for (const FTSENT *entry; ok && (entry = fts_read(walk));) {
    if (entry->fts_level == 0 && d->where != IN_PLACE) continue;
    char key[KEY_BYTES];
    const char *below = entry->fts_path + strlen(root) + (length == 0);
    if (snprintf(key, sizeof key, "%.*s%s", length, routed.key, below) >= (int)sizeof key) {
      ok = dropin_fail("the path of %s is too long; shorten it", entry->fts_name);
      break;
    }
    struct file f = d->where == IN_KEDGE ? routed_file(key) : routed;
    f.key = key;
    ok = list_entry(d, f, entry, !strcmp(key, routed.key), written);
  }
  if (walk) fts_close(walk);
  return ok;
}

bool dataset_list_existing(struct dataset *d, const char *key) {
  char path[SCR_MAX_FILENAME];
  return own_path(key, path) && list_tree(d, path, routed_file(key), (int)strlen(key), false);
}

static bool list_files(struct dataset *d, const char *repeats) {
  char path[SCR_MAX_FILENAME];
  const struct strings keys = d->where == IN_PLACE ? d->announced : d->keys;
  FOR_EACH_STRING(key, keys) {
    if (d->where != IN_PLACE && *repeats++ == REPEAT) continue;
    if (!dataset_written_path(d, key, path)) return false;
    struct file routed = routed_file(key);
    int length = d->where == IN_KEDGE ? 0 : d->where == STAGED ? routed.base : (int)strlen(key);
    path[strlen(path) - strlen(key + length) - (length == 0)] = 0;
    if (!list_tree(d, path, routed, length, true)) return false;
    if (d->where == IN_KEDGE) break; /* one folder has them all */
  }
  return true;
}

/* Files that Kedge will not hold must be found again after a power cut. */
static bool sync_names(const struct dataset *d) {
  char path[SCR_MAX_FILENAME];
  struct parents parents = {0};
  bool ok = true;
  FOR_EACH_FILE(f, d) ok = ok && (d->where == STAGED ? staged_path(d, &f, path) : own_path(f.key, path)) && parents_add(&parents, path);
  return parents_sync(&parents) && ok;
}

static bool spread_shared(struct dataset *d, const char *repeats) {
  struct list slots = {0};
  bool ok = true;
  FOR_EACH_STRING(key, d->keys)
    if (*repeats++ == REPEATED) ok = ok && list_add(&slots, &(uint64_t){routed_file(key).slot}, sizeof(uint64_t));
  list_sort(&slots, sizeof(uint64_t));
  ok = dropin_everywhere(ok) && spread_files(d, &slots);
  list_clear(&slots);
  return ok;
}

bool dataset_gather(struct dataset *d, bool valid) {
  char *repeats = find_repeats(d);
  dataset_note_time();
  if (!repeats) return false;
  d->shared = !dropin_everywhere(!memchr(repeats, REPEAT, argz_count(d->keys.argz, d->keys.bytes)));
  bool ok = dropin_everywhere(valid && check_routed(d)) && dropin_everywhere(list_files(d, repeats)) && (d->where != STAGED || seed_drop_outdone(d));
  if (ok && d->where != IN_KEDGE) ok = d->held ? !d->shared || spread_shared(d, repeats) : dropin_everywhere(sync_names(d));
  free(repeats);
  return ok;
}
