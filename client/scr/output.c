/* An output is written in place, since a program may add to its files. Routing is not collective, so the table of
 * writers cannot be changed then. The first rank to route a path leaves a link to its key in the prefix instead. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "own.h"

static bool announcement_of(const char *key, char path[SCR_MAX_FILENAME]) {
  char name[64];
  snprintf(name, sizeof name, ANNOUNCED "/%" PRIx64, hash_of(key));
  return own_path(name, path);
}

bool output_list_present(const char *key, enum state state, struct list *present) {
  struct dataset found = {.where = IN_PLACE};
  bool ok = dataset_list_existing(&found, key);
  FOR_EACH_FILE(f, &found) {
    struct writer w = writer_for(&found, &f, state);
    ok = ok && list_add(present, &w, sizeof w);
  }
  dataset_clear(&found);
  return ok;
}

bool output_make_announced(void) {
  char dir[SCR_MAX_FILENAME];
  return own_path(ANNOUNCED, dir) && dropin_make_notes_directory(dir);
}

bool output_is_announced(const char *link) { return dropin_read_note_link(link, (char[ANNOUNCEMENT_BYTES]){0}, ANNOUNCEMENT_BYTES); }

bool output_sync_announced(void) {
  static bool named;
  char dir[SCR_MAX_FILENAME];
  named = named || dropin_sync(*prefix() ? prefix() : "/");
  return named && own_path(ANNOUNCED, dir) && dropin_sync(dir);
}

bool output_announce(struct dataset *d, const char *key) {
  char link[SCR_MAX_FILENAME];
  if (!announcement_of(key, link)) return false;
  if (output_is_announced(link)) return output_sync_announced();
  /* No rank writes there before the link is made, so the rank that makes it has seen what was there before. */
  size_t bytes = d->before.bytes;
  if (!output_list_present(key, UNKNOWN, &d->before) || !output_make_announced()) return false;
  for (size_t at = bytes; at < d->before.bytes; at += sizeof(struct writer)) outwait_stamp(((struct writer *)(d->before.at + at))->mtime_ns);
  if (symlink(key, link) == 0) {
    if (argz_add(&d->announced.argz, &d->announced.bytes, key)) return dropin_no_memory();
  } else if (errno == EEXIST) {
    d->before.bytes = bytes;
  } else {
    return dropin_fail("create %s: %m", link);
  }
  return output_sync_announced();
}

bool output_enter(struct dataset *d, uint64_t after, bool *wrote) {
  struct list written = {0};
  struct dataset added = {0};
  bool ok = true;
  list_sort(&d->before, sizeof(struct writer));
  FOR_EACH_FILE(f, d) {
    struct writer w = writer_for(d, &f, OUTPUT), *old = list_find(&d->before, w.path, sizeof w);
    w.token = after;
    if (old && old->bytes == f.bytes && old->mtime_ns == f.mtime_ns) continue;
    ok = ok && list_add(&written, &w, sizeof w);
    if (!old || dataset_has_key(d, f.key)) ok = ok && dataset_add_file(&added, &f);
  }
  struct strings listed = d->files;
  d->files = added.files, added.files = listed;
  dataset_clear(&added);
  list_clear(&d->before);
  *wrote = written.bytes > 0;
  return writers_note(&written, ok);
}

bool output_finish(struct dataset *d, uint64_t after) {
  bool ok = true, wrote;
  if (!output_enter(d, after, &wrote)) return false;
  char link[SCR_MAX_FILENAME];
  FOR_EACH_STRING(key, d->announced) ok = ok && announcement_of(key, link) && (unlink(link) == 0 || errno == ENOENT || dropin_fail("delete %s: %m", link));
  return dropin_everywhere(ok);
}

static bool list_announced(const char *path, struct list *paths) {
  DIR *dir = opendir(path);
  if (!dir) return errno == ENOENT || dropin_fail("read %s: %m", path);
  bool ok = true;
  for (struct dirent *e; ok && (errno = 0, e = readdir(dir));) {
    char link[2 * PATH_MAX], text[ANNOUNCEMENT_BYTES];
    if (*e->d_name == '.') continue;
    snprintf(link, sizeof link, "%s/%s", path, e->d_name);
    if (!dropin_read_note_link(link, text, sizeof text)) ok = errno != EPERM && dropin_fail("read %s: %m", link);
    else ok = strstr(e->d_name, LOOSE) ? loose_judge(text, paths) : output_list_present(text, DISTURBED, paths);
  }
  ok = ok && (!errno || dropin_fail("read %s: %m", path));
  closedir(dir);
  return ok;
}

bool output_abandon(void) {
  char dir[SCR_MAX_FILENAME];
  struct list paths = {0};
  MPI_Barrier(dropin.comm);
  bool ok = writers_note(&paths, own_path(ANNOUNCED, dir) && (dropin.rank != 0 || list_announced(dir, &paths)));
  if (ok && dropin.rank == 0) dropin_remove_tree(dir);
  MPI_Barrier(dropin.comm);
  return ok;
}

void output_close(void) {
  char dir[SCR_MAX_FILENAME];
  if (dropin.rank == 0 && own_path(ANNOUNCED, dir)) rmdir(dir);
}
