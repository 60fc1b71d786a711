#define _GNU_SOURCE
#include "dataset.h"

#include <argz.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const char RECORD[] = "scr1";

void dataset_clear(struct dataset *d) {
  free(d->keys);
  *d = (struct dataset){0};
}

static bool has_key(const struct dataset *d, const char *wanted) {
  FOR_EACH_KEY(key, d)
    if (!strcmp(key, wanted)) return true;
  return false;
}

bool dataset_route_write(struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]) {
  char key[KEY_BYTES];
  if (!key_of(name, key)) return false;
  if (!has_key(d, key) && argz_add(&d->keys, &d->key_bytes, key)) return dropin_fail("out of memory");
  if (d->in_place) return own_path(key, path) && dropin_make_parents(path);
  return dropin_ok(kedge_write_path(dropin.kedge, key, path, SCR_MAX_FILENAME));
}

/* Older programs name a file by its last part alone. Returns NULL unless exactly one key ends so. */
static const char *key_by_last_part(const struct dataset *d, const char *wanted) {
  const char *found = NULL;
  int matches = 0;
  FOR_EACH_KEY(key, d)
    if (!strcmp(basename(key), basename(wanted))) found = key, matches++;
  return matches == 1 ? found : NULL;
}

bool dataset_route_read(const struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]) {
  char named[KEY_BYTES];
  if (!key_of(name, named)) return false;
  /* A path with directories may be another rank's file, so only a bare name is guessed at. A dataset
   * that the program did not name is the exception: it has no way to know its own directory. */
  bool guess = !has_key(d, named) && (!strchr(name, '/') || !strncmp(d->name, UNNAMED, strlen(UNNAMED)));
  const char *key = guess && key_by_last_part(d, named) ? key_by_last_part(d, named) : named;
  if (d->in_place) return own_path(key, path) && access(path, R_OK) == 0;
  return kedge_read_path(dropin.kedge, key, path, SCR_MAX_FILENAME) == KEDGE_OK;
}

static uint64_t fnv1a(const char *text) {
  uint64_t hash = 0xcbf29ce484222325u;
  for (; *text; text++) hash = (hash ^ (unsigned char)*text) * 0x100000001b3u;
  return hash;
}

static int compare_hashes(const void *a, const void *b) { return memcmp(a, b, sizeof(uint64_t)); }

bool dataset_is_shared(const struct dataset *d) {
  int size, count = (int)argz_count(d->keys, d->key_bytes), total = 0, shared = false;
  MPI_Comm_size(dropin.comm, &size);
  MPI_Allreduce(&count, &total, 1, MPI_INT, MPI_SUM, dropin.comm);
  bool root = dropin.rank == 0;
  uint64_t *hashes = calloc((size_t)(root ? total : count) + 1, sizeof *hashes), *next = hashes;
  int *counts = calloc(root ? 2 * (size_t)size : 1, sizeof *counts), *offsets = root && counts ? counts + size : NULL;
  /* In doubt, files count as shared: that is only slower. */
  if (!dropin_everywhere(hashes && counts)) {
    shared = true;
  } else {
    FOR_EACH_KEY(key, d) *next++ = fnv1a(key);
    MPI_Gather(&count, 1, MPI_INT, counts, 1, MPI_INT, 0, dropin.comm);
    for (int rank = 1; root && rank < size; rank++) offsets[rank] = offsets[rank - 1] + counts[rank - 1];
    MPI_Gatherv(root ? MPI_IN_PLACE : hashes, count, MPI_UINT64_T, hashes, counts, offsets, MPI_UINT64_T, 0, dropin.comm);
    if (root) qsort(hashes, total, sizeof *hashes, compare_hashes);
    for (int i = 1; root && i < total; i++) shared |= hashes[i] == hashes[i - 1];
  }
  free(hashes);
  free(counts);
  return !dropin_everywhere(!shared);
}

/* Visits each file that the program both routed and created. */
static bool each_in_place(const struct dataset *d, bool (*visit)(const char *key, const char *path)) {
  char path[SCR_MAX_FILENAME];
  FOR_EACH_KEY(key, d)
    if (!own_path(key, path) || ((access(path, F_OK) == 0 || errno != ENOENT) && !visit(key, path))) return false;
  return true;
}

static bool sync_file(const char *key, const char *path) {
  (void)key;
  return dropin_sync(path) && dropin_sync_parents(path);
}

static bool unlink_file(const char *key, const char *path) {
  if (unlink(path) != 0 && errno != ENOENT) return dropin_fail("delete %s: %m", path);
  char dir[SCR_MAX_FILENAME];
  strcpy(dir, path);
  do *strrchr(dir, '/') = 0;
  while (*key == 'p' && strlen(dir) > strlen(prefix()) && rmdir(dir) == 0);
  return true;
}

static bool hand_to_kedge(const char *key, const char *path) {
  char held[PATH_MAX];
  return dropin_ok(kedge_write_path(dropin.kedge, key, held, sizeof held)) && dropin_copy(path, held);
}

bool dataset_sync(const struct dataset *d) { return each_in_place(d, sync_file); }

bool dataset_unlink(const struct dataset *d) { return each_in_place(d, unlink_file); }

bool dataset_commit(const struct dataset *d, int64_t step, bool wait) {
  char *record = NULL;
  size_t bytes = 0;
  bool ok = (!argz_add(&record, &bytes, d->held ? "held" : "in-place") && !argz_add(&record, &bytes, d->name) &&
             !argz_append(&record, &bytes, d->keys, d->key_bytes)) ||
            dropin_fail("out of memory");
  ok = ok && (!d->held || !d->in_place || each_in_place(d, hand_to_kedge));
  ok = ok && dropin_ok(kedge_protect(dropin.kedge, RECORD, record, bytes));
  ok = ok ? dropin_checkpoint(step, COPY_NOW, wait) : dropin_skip("a rank could not gather its files; see the job's output");
  kedge_unprotect(dropin.kedge, RECORD);
  free(record);
  return ok;
}

int dataset_probe(kedge_info_t *info, size_t *record_bytes) {
  int code = dropin_probe(info);
  if (code != KEDGE_OK || kedge_saved_size(dropin.kedge, RECORD, record_bytes) == KEDGE_OK) return code;
  dropin_tell("the job's checkpoint was not written through scr.h; use another store, or clear this one with `kedge reset`");
  return KEDGE_EMISMATCH;
}

static int restore_once(struct dataset *d) {
  size_t bytes;
  int code = dataset_probe(NULL, &bytes);
  if (code != KEDGE_OK) return code;
  /* Two more zeros end both leading strings, whatever the region holds. */
  char *record = calloc(bytes + 2, 1);
  bool ok = (record || dropin_fail("out of memory")) && dropin_ok(kedge_protect(dropin.kedge, RECORD, record, bytes));
  ok = dropin_ok(code = kedge_restore(dropin.kedge, NULL)) && ok;
  kedge_unprotect(dropin.kedge, RECORD);
  if (ok) {
    const char *name = strchr(record, 0) + 1, *keys = strchr(name, 0) + 1;
    d->held = !strcmp(record, "held");
    d->in_place = !d->held;
    snprintf(d->name, sizeof d->name, "%s", name);
    ok = keys <= record + bytes && !argz_append(&d->keys, &d->key_bytes, keys, record + bytes - keys);
  }
  free(record);
  return ok || code < 0 ? code : KEDGE_ESYSTEM;
}

int dataset_restore(struct dataset *d) {
  dataset_clear(d);
  /* A probe must not overtake this run's own checkpoint. */
  dropin_wait(KEDGE_SAVED);
  int code;
  while ((code = restore_once(d)) == KEDGE_ELOST) continue;
  return dropin_everywhere(code >= 0) ? code : KEDGE_ESYSTEM;
}

/* Under a temporary name first, since the path may hold a file that someone still needs whole. */
static bool publish_file(const char *key) {
  char held[PATH_MAX], path[SCR_MAX_FILENAME], partial[PATH_MAX];
  if (!dropin_ok(kedge_read_path(dropin.kedge, key, held, sizeof held)) || !own_path(key, path)) return false;
  snprintf(partial, sizeof partial, "%.*s.kedge-partial-%d", (int)(basename(path) - path), path, dropin.rank);
  if (dropin_make_parents(path) && dropin_copy(held, partial) && dropin_sync(partial) &&
      (rename(partial, path) == 0 || dropin_fail("write %s: %m", path)))
    return dropin_sync_parents(path);
  unlink(partial);
  return false;
}

bool dataset_publish(struct dataset *d) {
  if (d->in_place) return true;
  bool ok = true;
  const char *key;
  int is_file;
  for (size_t i = 0; ok && kedge_saved_entry(dropin.kedge, i, &key, NULL, &is_file) == KEDGE_OK; i++)
    ok = !is_file || publish_file(key);
  return d->in_place = dropin_everywhere(ok);
}
