/* The edits that a restart has read. The next checkpoint sets them aside, and the job may yet go back to the one that was edited.
 * PREFIX/.kedge-edits/TOKEN has a line for each of that one's edited files, by which it is found again:
 *
 *   PATH BYTES MTIME_NS
 */
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#include "own.h"

#define EDITS "prefix/.kedge-edits"

struct edit {
  uint64_t path;
  int64_t bytes, mtime_ns;
};

static struct list known; /* by path */
static uint64_t known_token;

static bool note_path(const struct dataset *d, char path[SCR_MAX_FILENAME]) {
  char key[64];
  snprintf(key, sizeof key, EDITS "/%" PRIx64, d->token);
  return own_path(key, path);
}

static bool read_edits(const struct dataset *d, struct list *edits) {
  char path[SCR_MAX_FILENAME];
  if (!note_path(d, path)) return false;
  FILE *file = dropin_open_note(path);
  if (!file) return errno == ENOENT || (errno != EPERM && dropin_fail("read %s: %m", path));
  bool ok = true;
  for (struct edit e; ok && fscanf(file, "%" SCNx64 " %" SCNd64 " %" SCNd64, &e.path, &e.bytes, &e.mtime_ns) == 3;) ok = list_add(edits, &e, sizeof e);
  ok = ok && (!ferror(file) || dropin_fail("read %s: %m", path));
  fclose(file);
  return ok;
}

static bool write_edits(const struct dataset *d, const struct list *edits) {
  char path[SCR_MAX_FILENAME], *text = NULL;
  size_t bytes;
  FILE *out = open_memstream(&text, &bytes);
  if (!out) return dropin_no_memory();
  FOR_EACH(struct edit, e, *edits) fprintf(out, "%" PRIx64 " %" PRId64 " %" PRId64 "\n", e->path, e->bytes, e->mtime_ns);
  bool ok = (fclose(out) == 0 || dropin_no_memory()) && own_path(EDITS, path) && dropin_make_notes_directory(path) && note_path(d, path) &&
            dropin_write_note(path, job_mark(), text, bytes);
  free(text);
  return ok;
}

bool edits_load(const struct dataset *d) {
  struct list lines = {0};
  list_clear(&known);
  known_token = d->token;
  if (!d->held || !d->token) return true;
  bool ok = dropin_everywhere(dropin.rank != 0 || read_edits(d, &lines)) && list_share(&lines, &known, true);
  list_clear(&lines);
  list_sort(&known, sizeof(struct edit));
  return ok;
}

static const struct edit *edit_of(const struct dataset *d, const struct file *f) {
  return known.bytes && d->token == known_token ? list_find(&known, path_hash(f->key), sizeof(struct edit)) : NULL;
}

bool edits_have(const struct dataset *d, const struct file *f, const struct stat *info) {
  const struct edit *e = edit_of(d, f);
  return e && has_stamp(e->bytes, e->mtime_ns, info);
}

bool edits_note(const struct dataset *d) {
  if (!d->held || !d->token) return true;
  char own[SCR_MAX_FILENAME];
  struct list mine = {0}, all = {0};
  struct stat info;
  bool ok = true, is_new = false;
  FOR_EACH_FILE(f, d) {
    if (examine(d, &f) != EDIT || !own_path(f.key, own) || lstat(own, &info) != 0) continue;
    is_new |= !edits_have(d, &f, &info);
    ok = ok && list_add(&mine, &(struct edit){path_hash(f.key), info.st_size, dropin_mtime_ns(&info)}, sizeof(struct edit));
  }
  ok = dropin_everywhere(ok);
  if (ok && on_any_rank(is_new)) ok = list_share(&mine, &all, false) && dropin_everywhere(dropin.rank != 0 || write_edits(d, &all));
  list_clear(&mine);
  list_clear(&all);
  return ok;
}

/* A newer edit at the own path takes its place. */
static bool find_edit_aside(const struct dataset *d, struct file f, char kept[SCR_MAX_FILENAME]) {
  const struct edit *e = edit_of(d, &f);
  if (!e || examine(d, &f) == EDIT) return false;
  f.bytes = e->bytes, f.mtime_ns = e->mtime_ns;
  return find_aside(&f, kept);
}

static bool move_back(const char *kept, const struct file *f, struct parents *parents) {
  char own[SCR_MAX_FILENAME];
  if (!own_path(f->key, own) || !parents_add(parents, own)) return false;
  /* Two ranks may answer for one file. */
  if (!dropin_move(kept, own) && errno != ENOENT) return dropin_fail("move %s to %s: %m", kept, own);
  return !S_ISREG(f->mode) || dropin_sync(own);
}

bool edits_bring_back(struct dataset *d) {
  char kept[SCR_MAX_FILENAME];
  bool any = false, ok = true;
  if (!known.bytes) return true;
  FOR_EACH_FILE(f, d) any = any || find_edit_aside(d, f, kept);
  if (!on_any_rank(any)) return true;
  /* That clears the paths of other checkpoints' files. After a crash from here on, the next restart finds the rest still aside. */
  if (!dataset_publish(d, false) || !writers_load()) return false;
  struct parents parents = {0};
  FOR_EACH_FILE(f, d) ok = ok && (!find_edit_aside(d, f, kept) || move_back(kept, &f, &parents));
  return dropin_everywhere(parents_sync(&parents) && ok) && spread_compare(d);
}
