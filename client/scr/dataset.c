/* A dataset's routes, and its record in a checkpoint. */
#define _GNU_SOURCE
#include "dataset.h"

#include <inttypes.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static const char RECORD[] = "scr1";

__attribute__((format(printf, 2, 3))) static bool add_string(struct strings *list, const char *format, ...) {
  char line[2 * KEY_BYTES];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(line, sizeof line, format, arguments);
  va_end(arguments);
  return !argz_add(&list->argz, &list->bytes, line) || dropin_fail("out of memory");
}

static bool add_strings(struct strings *list, struct strings more) {
  return !more.bytes || !argz_append(&list->argz, &list->bytes, more.argz, more.bytes) || dropin_fail("out of memory");
}

void dataset_clear(struct dataset *d) {
  free(d->keys.argz);
  free(d->files.argz);
  *d = (struct dataset){0};
}

bool dataset_add_file(struct dataset *d, const struct file *f) {
  return add_string(&d->files, "file %o %" PRId64 " %" PRId64 " %d %" PRIx64 " %s", f->mode, f->bytes, f->mtime_ns, f->base, f->slot,
                    f->key);
}

bool dataset_next_file(const struct dataset *d, struct file *f) {
  int key_at = 0;
  if (!(f->line = argz_next(d->files.argz, d->files.bytes, f->line))) return false;
  sscanf(f->line, "file %o %" SCNd64 " %" SCNd64 " %d %" SCNx64 " %n", &f->mode, &f->bytes, &f->mtime_ns, &f->base, &f->slot, &key_at);
  f->key = f->line + key_at;
  return true;
}

static bool has_key(const struct dataset *d, const char *wanted) {
  FOR_EACH_STRING(key, d->keys)
    if (!strcmp(key, wanted)) return true;
  return false;
}

bool dataset_written_path(const struct dataset *d, const char *key, char path[SCR_MAX_FILENAME]) {
  if (d->where == IN_KEDGE) return dropin_ok(kedge_write_path(dropin.kedge, key, path, SCR_MAX_FILENAME));
  struct file routed = routed_file(key);
  return d->where == STAGED ? staged_path(d, &routed, path) : own_path(key, path);
}

bool dataset_route_write(struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]) {
  char key[KEY_BYTES];
  return key_of(name, key) && (has_key(d, key) || add_string(&d->keys, "%s", key)) && dataset_written_path(d, key, path) &&
         (d->where == IN_KEDGE || dropin_make_parents(path));
}

/* Older programs name a file by its last part alone. Returns NULL unless exactly one key ends so. */
static const char *key_by_last_part(const struct dataset *d, const char *wanted) {
  const char *found = NULL;
  int matches = 0;
  FOR_EACH_STRING(key, d->keys)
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
  if (d->where == IN_PLACE) return own_path(key, path) && access(path, R_OK) == 0;
  return kedge_read_path(dropin.kedge, key, path, SCR_MAX_FILENAME) == KEDGE_OK;
}

static bool hand_to_kedge(const struct dataset *d) {
  char staged[SCR_MAX_FILENAME], held[PATH_MAX];
  FOR_EACH_FILE(f, d)
    if (S_ISREG(f.mode) && !(staged_path(d, &f, staged) && dropin_ok(kedge_write_path(dropin.kedge, f.key, held, sizeof held)) &&
                             dropin_copy(staged, held, 0600)))
      return false;
  return true;
}

bool dataset_commit(const struct dataset *d, bool wait) {
  struct strings record = {0};
  bool ok = add_string(&record, d->held ? "held" : "in-place") && add_string(&record, "%s", d->name) &&
            add_string(&record, "facts %" PRIx64 " %" PRId64 " %d %d %s", d->token, d->count, d->shared, d->asked, d->current) &&
            add_strings(&record, d->keys) && add_strings(&record, d->files) && (!d->held || d->where == IN_KEDGE || hand_to_kedge(d)) &&
            dropin_ok(kedge_protect(dropin.kedge, RECORD, record.argz, record.bytes));
  char label[SCR_MAX_FILENAME];
  bool marked = !d->held && snprintf(label, sizeof label, "%s" NOT_HELD, d->name) < (int)sizeof label;
  ok = ok ? dropin_checkpoint(marked ? label : d->name, d->number, COPY_NOW, wait) : dropin_skip("a rank could not gather its files; see the job's output");
  kedge_unprotect(dropin.kedge, RECORD);
  free(record.argz);
  return ok;
}

int dataset_probe(kedge_info_t *info, size_t *record_bytes) {
  int code = dropin_probe(info);
  if (code != KEDGE_OK || kedge_saved_size(dropin.kedge, RECORD, record_bytes) == KEDGE_OK) return code;
  dropin_tell("the job's checkpoint was not written through scr.h; use another store, or clear this one with `kedge reset`");
  return KEDGE_EMISMATCH;
}

static bool read_line(struct dataset *d, const char *line) {
  int shared, asked, end;
  if (sscanf(line, "facts %" SCNx64 " %" SCNd64 " %d %d%n", &d->token, &d->count, &shared, &asked, &end) != 4)
    return add_string(strncmp(line, "file ", 5) ? &d->keys : &d->files, "%s", line);
  d->shared = shared, d->asked = asked;
  snprintf(d->current, sizeof d->current, "%s", line + end + 1);
  return true;
}

/* The first release kept no modes, so its files stay private. */
static bool list_saved_files(struct dataset *d) {
  const char *key;
  size_t bytes;
  int is_file;
  for (size_t i = 0; kedge_saved_entry(dropin.kedge, i, &key, &bytes, &is_file) == KEDGE_OK; i++) {
    struct file f = routed_file(key);
    f.mode = S_IFREG | 0600, f.bytes = (int64_t)bytes;
    if (is_file && !dataset_add_file(d, &f)) return false;
  }
  return true;
}

static bool read_record(struct dataset *d, struct strings record) {
  int position = 0;
  d->count = d->number;
  FOR_EACH_STRING(line, record) {
    if (position == 0) d->held = !strcmp(line, "held");
    if (position == 1) snprintf(d->name, sizeof d->name, "%s", line);
    if (position++ > 1 && !read_line(d, line)) return false;
  }
  d->where = d->held ? IN_KEDGE : IN_PLACE;
  return d->token || list_saved_files(d);
}

static int restore_once(struct dataset *d) {
  struct strings record;
  kedge_info_t info;
  int code = dataset_probe(&info, &record.bytes);
  if (code != KEDGE_OK) return code;
  d->number = info.step;
  /* One more zero ends the last string, whatever the region holds. */
  record.argz = calloc(record.bytes + 1, 1);
  bool ok = (record.argz || dropin_fail("out of memory")) && dropin_ok(kedge_protect(dropin.kedge, RECORD, record.argz, record.bytes));
  ok = (code = dropin_restore()) == KEDGE_OK && ok && read_record(d, record);
  kedge_unprotect(dropin.kedge, RECORD);
  free(record.argz);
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
