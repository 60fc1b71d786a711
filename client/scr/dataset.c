/* A dataset's routes, and its record in a checkpoint. */
#define _GNU_SOURCE
#include "own.h"

#include <errno.h>
#include <inttypes.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static const char RECORD[] = "scr1";

bool add_string(struct strings *list, const char *format, ...) {
  char line[2 * KEY_BYTES];
  va_list arguments;
  va_start(arguments, format);
  vsnprintf(line, sizeof line, format, arguments);
  va_end(arguments);
  return !argz_add(&list->argz, &list->bytes, line) || dropin_no_memory();
}

static bool add_strings(struct strings *list, struct strings more) {
  return !more.bytes || !argz_append(&list->argz, &list->bytes, more.argz, more.bytes) || dropin_no_memory();
}

void dataset_clear(struct dataset *d) {
  free(d->keys.argz);
  free(d->files.argz);
  free(d->announced.argz);
  free(d->parts.argz);
  free(d->inherited.argz);
  list_clear(&d->spread);
  list_clear(&d->differing);
  list_clear(&d->paths);
  list_clear(&d->before);
  *d = (struct dataset){0};
}

bool dataset_add_file(struct dataset *d, const struct file *f) {
  return add_string(&d->files, "file %o %" PRId64 " %" PRId64 " %d %" PRIx64 " %s", f->mode, f->bytes, f->mtime_ns, f->base, f->slot,
                    f->key);
}

struct file dataset_parse_file(const char *line) {
  struct file f = {.line = line};
  int key_at = 0;
  sscanf(line, "file %o %" SCNd64 " %" SCNd64 " %d %" SCNx64 " %n", &f.mode, &f.bytes, &f.mtime_ns, &f.base, &f.slot, &key_at);
  f.key = line + key_at;
  return f;
}

bool dataset_next_file(const struct dataset *d, struct file *f) {
  const char *line = argz_next(d->files.argz, d->files.bytes, f->line);
  if (line) *f = dataset_parse_file(line);
  return line;
}

bool dataset_has_key(const struct dataset *d, const char *wanted) {
  FOR_EACH_STRING(key, d->keys)
    if (!strcmp(key, wanted)) return true;
  return false;
}

bool is_routed_directory(const struct dataset *d, const struct file *f) { return S_ISDIR(f->mode) && dataset_has_key(d, f->key); }

const char *routed_directory_above(const struct dataset *d, const char *below) {
  const char *found = NULL;
  FOR_EACH_STRING(key, d->keys)
    if (!strncmp(below, key, strlen(key)) && below[strlen(key)] == '/' && (!found || strlen(key) < strlen(found))) found = key;
  return found;
}

bool dataset_list_paths(const struct dataset *d, struct list *paths) {
  struct list mine = {0};
  const char *last = "";
  bool ok = true;
  FOR_EACH_FILE(f, d) {
    char key[KEY_BYTES], *end = key + snprintf(key, sizeof key, "%s", f.key);
    /* It stops at a directory that the file before has listed. */
    for (; end && (strncmp(last, key, end - key) || last[end - key] != '/'); end = strrchr(key, '/')) {
      *end = 0;
      ok = ok && list_add(&mine, &(uint64_t){hash_of(key)}, sizeof(uint64_t));
    }
    last = f.key;
  }
  return list_share_hashes(&mine, ok, paths);
}

bool dataset_written_path(const struct dataset *d, const char *key, char path[SCR_MAX_FILENAME]) {
  if (d->where == IN_KEDGE) return dropin_ok(kedge_write_path(dropin.kedge, key, path, SCR_MAX_FILENAME));
  struct file routed = routed_file(key);
  return d->where == STAGED ? staged_path(d, &routed, path) : own_path(key, path);
}

static int64_t last_second_ns; /* no earlier dataset's file has a later second */

void dataset_note_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  last_second_ns = now.tv_sec * SECOND_NS;
}

/* A file is known by its size and time, so it must not get those of the one that it replaces. */
static bool prepare_own_path(struct dataset *d, const char *key) {
  char own[SCR_MAX_FILENAME];
  struct stat info;
  if (d->where == STAGED && own_path(key, own) && stat(own, &info) == 0) {
    outwait_stamp(dropin_mtime_ns(&info));
    /* A directory's time says nothing of the files below it, and they may be too many for each rank to look at. */
    if (S_ISDIR(info.st_mode) && !info.st_mtim.tv_nsec) outwait_stamp(last_second_ns);
  }
  return d->where != IN_PLACE || output_announce(d, key);
}

bool dataset_route_write(struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]) {
  char key[KEY_BYTES];
  if (!key_of(name, key)) return false;
  bool is_new = !dataset_has_key(d, key);
  if (is_new && !(prepare_own_path(d, key) && add_string(&d->keys, "%s", key))) return false;
  if (d->where != STAGED) return dataset_written_path(d, key, path) && (d->where == IN_KEDGE || dropin_make_parents(path));
  struct file routed = routed_file(key);
  return make_staged_path(d, &routed, false, path) && (!is_new || !d->seeded || seed(d, &routed, path));
}

/* Older programs name a file by its last part alone. Returns NULL unless exactly one key ends so. */
static const char *key_by_last_part(const struct dataset *d, const char *wanted) {
  const char *found = NULL;
  int matches = 0;
  FOR_EACH_STRING(key, d->keys)
    if (!strcmp(basename(key), basename(wanted))) found = key, matches++;
  return matches == 1 ? found : NULL;
}

static bool any_rank_has(const struct dataset *d, const char *key) { return list_find(&d->paths, hash_of(key), sizeof(uint64_t)); }

/* Whether a file is there that no checkpoint has written. The real library then gives that, unless it bypasses nothing. */
static bool is_input(const struct dataset *d, const char *key) {
  char own[SCR_MAX_FILENAME];
  struct writer w = writer_of(key);
  return d->where == IN_PLACE && (!w.path || w.state == OUTPUT) && own_path(key, own) && access(own, R_OK) == 0;
}

/* A copy of a job may mean its own state by such a name, or the first job's as an input. */
static bool differs_in_first_job(const struct dataset *d, const char *name, const char *key) {
  char own[SCR_MAX_FILENAME];
  return is_of_another_job(d) && access(name, F_OK) == 0 &&
         (!(d->where == IN_PLACE ? own_path(key, own) : kedge_read_path(dropin.kedge, key, own, sizeof own) == KEDGE_OK) || dropin_compare(own, name, 0) != SAME_BYTES);
}

/* The key that a restart means by a name. */
static bool find_key(const struct dataset *d, const char *name, char key[KEY_BYTES]) {
  char other[KEY_BYTES];
  if (!key_of(name, key) || !root_key_of(name, other)) return false;
  if (any_rank_has(d, key)) return true;
  /* Release 0.3.0 did not see through a symbolic link to the prefix. */
  const char *found = any_rank_has(d, other) ? other : NULL;
  if (!found && former_key_of(d, name, other) && any_rank_has(d, other)) {
    if (!d->held) return dropin_fail("%s was written with the prefix %s, and only there can Kedge tell which step %s has; set SCR_PREFIX to that", d->name, d->home, name);
    if (differs_in_first_job(d, name, other))
      return dropin_fail("%s belongs to the job of which this is a copy, and may no longer have %s; route this job's own file, or if that one is an input, open it without routing", name, d->name);
    found = other;
  }
  /* Only a bare name is guessed at, or any in a dataset that the program did not name, which has no way to know its own directory. */
  if (!found && !is_input(d, key) && (!strchr(name, '/') || !strncmp(d->name, UNNAMED, strlen(UNNAMED)))) found = key_by_last_part(d, key);
  if (found) strcpy(key, found);
  return true;
}

/* A program may also route its input, or an output. But not another checkpoint's file. Keys outside the prefix
 * do not follow a copy of the job, so a file that is named like one of those may be such a file. */
static bool may_read_own_path(const struct dataset *d, const char *key, char path[SCR_MAX_FILENAME]) {
  if (!own_path(key, path) || access(path, R_OK) != 0) return false;
  if (!d->id) return takeover_route(key, path);
  if (!d->paths.bytes || any_rank_has(d, key)) return true;
  struct writer w = writer_of(key);
  struct stat info;
  if (w.number == TAKEN_OVER && w.state == PLACED)
    return lstat(path, &info) != 0 || !has_stamp(w.bytes, w.mtime_ns, &info) ||
           dropin_fail("%s is not part of %s, and may be of the checkpoint that the job took over; if it is an input, touch it", path, d->name);
  const char *namesake = key_by_last_part(d, key);
  bool is_other_step = w.path ? w.state != OUTPUT : namesake && !is_below_prefix(namesake);
  return !is_other_step || dropin_fail("%s is not part of %s, and may be of another step; if it is an input, open it without routing", path, d->name);
}

/* Kedge has restored only the directories that have files. This makes the others at or below a key. */
static bool make_restored_directories(const struct dataset *d, const char *key) {
  char folder[SCR_MAX_FILENAME], path[PATH_MAX];
  if (!any_rank_has(d, key) || kedge_read_path(dropin.kedge, ".", folder, sizeof folder) != KEDGE_OK) return true;
  struct stat info;
  snprintf(path, sizeof path, "%s/%s", folder, key);
  if (stat(path, &info) == 0 && !S_ISDIR(info.st_mode)) return true;
  FOR_EACH_FILE(f, d) {
    snprintf(path, sizeof path, "%s/%s/", folder, f.key);
    if (S_ISDIR(f.mode) && !strncmp(f.key, key, strlen(key)) && !strstr(path + strlen(folder), "/../") && !dropin_make_private_parents(path)) return false;
  }
  return true;
}

bool dataset_route_read(const struct dataset *d, const char *name, char path[SCR_MAX_FILENAME]) {
  char key[KEY_BYTES];
  if (!find_key(d, name, key)) return false;
  if (d->where == IN_PLACE) return may_read_own_path(d, key, path);
  if (!make_restored_directories(d, key)) return false;
  if (kedge_read_path(dropin.kedge, key, path, SCR_MAX_FILENAME) == KEDGE_OK) return true;
  bool exists = any_rank_has(d, key) || access(name, R_OK) == 0;
  return exists && dropin_fail("%s is not this rank's file in %s, and with SCR_CACHE_BYPASS=0 no other is routed; unset that to route it", name, d->name);
}

static bool hand_link(const char *link, const char *held) {
  char text[PATH_MAX] = "";
  FILE *file = readlink(link, text, sizeof text - 1) > 0 ? fopen(held, "we") : NULL;
  bool ok = file && fputs(text, file) >= 0;
  return (file && fclose(file) == 0 && ok) || dropin_fail("save the link %s: %m", link);
}

static bool hand_to_kedge(const struct dataset *d) {
  char staged[SCR_MAX_FILENAME], held[PATH_MAX];
  FOR_EACH_FILE(f, d) {
    if (!S_ISLNK(f.mode) && (!S_ISREG(f.mode) || is_spread(d, &f))) continue;
    if (!staged_path(d, &f, staged) || !dropin_ok(kedge_write_path(dropin.kedge, f.key, held, sizeof held)) ||
        !(S_ISLNK(f.mode) ? hand_link(staged, held) : dropin_copy(staged, held, 0600)))
      return false;
  }
  return spread_hand_over(d);
}

static bool add_inherited(const struct dataset *d, struct strings *record) {
  FOR_EACH_FILE(f, d)
    if (is_only_seeded(d, &f) && !add_string(record, "inherited %s", f.key)) return false;
  return true;
}

bool dataset_commit(const struct dataset *d, bool wait) {
  struct strings record = {0};
  bool ok = add_string(&record, d->held ? "held" : "in-place") && add_string(&record, "%s", d->name) &&
            add_string(&record, "facts %" PRIx64 " %" PRId64 " %d %d %s", d->token, d->count, d->shared, d->asked, d->current) &&
            add_string(&record, "home %" PRIx64 " %s", store_hash(), real_prefix()) && add_strings(&record, d->keys) && add_strings(&record, d->files) &&
            add_string(&record, "rights %u %u", d->rights, d->group) && add_strings(&record, d->parts) && add_inherited(d, &record) &&
            (!d->held || d->where == IN_KEDGE || hand_to_kedge(d)) &&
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
  if (!strncmp(line, "inherited ", 10)) return add_string(&d->inherited, "%s", line + 10);
  if (!strncmp(line, "part ", 5)) return add_string(&d->parts, "%s", line);
  if (sscanf(line, "rights %u %u", &d->rights, &d->group) == 2) return use_own_prefix(false), true;
  if (sscanf(line, "home %" SCNx64 "%n", &d->store, &end) == 1) return snprintf(d->home, sizeof d->home, "%s", line + end + 1) >= 0;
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
  use_own_prefix(true); /* unless it has a line of a later release */
  FOR_EACH_STRING(line, record) {
    if (position == 0) d->held = !strcmp(line, "held");
    if (position == 1) snprintf(d->name, sizeof d->name, "%s", line);
    if (position++ > 1 && !read_line(d, line)) return false;
  }
  d->where = d->held ? IN_KEDGE : IN_PLACE;
  return (d->token || list_saved_files(d)) && (directories_inherit() || inherited_drop(d));
}

static int restore_once(struct dataset *d, int (*restore)(void)) {
  struct strings record;
  kedge_info_t info;
  int code = dataset_probe(&info, &record.bytes);
  if (code != KEDGE_OK) return code;
  d->number = info.step, d->id = info.id;
  /* One more zero ends the last string, whatever the region holds. */
  record.argz = calloc(record.bytes + 1, 1);
  bool ok = (record.argz || dropin_no_memory()) && dropin_ok(kedge_protect(dropin.kedge, RECORD, record.argz, record.bytes));
  ok = (code = restore()) == KEDGE_OK && ok && read_record(d, record);
  kedge_unprotect(dropin.kedge, RECORD);
  free(record.argz);
  return ok || code < 0 ? code : KEDGE_ESYSTEM;
}

bool dataset_go_back(void) {
  int code = dropin_restore();
  kedge_unprotect(dropin.kedge, RECORD);
  return dropin_everywhere(code == KEDGE_OK);
}

int dataset_restore(struct dataset *d, int (*restore)(void)) {
  dataset_clear(d);
  /* A probe must not overtake this run's own checkpoint. */
  dropin_wait(KEDGE_SAVED);
  int code;
  while ((code = restore_once(d, restore)) == KEDGE_ELOST) continue;
  return dropin_everywhere(code >= 0) ? code : KEDGE_ESYSTEM;
}
