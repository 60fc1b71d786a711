/* The names that a run has restarted from in the `persistent` directory. Its checkpoints carry them too, or a purge there would leave the job without them. */
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "entries.h"

static struct entries regions, files; /* a file's id is a descriptor */

static bool is_of(const struct entry *entry, const char *other) { return !strncmp(entry->name, other, strcspn(entry->name, ":") + 1); }

/* Drops the name that an entry begins with, or with NULL all. */
static void drop(const char *entry) {
  for (size_t i = regions.count; i--;) {
    if (entry && !is_of(&regions.at[i], entry)) continue;
    entries_protect(&(struct entries){0});
    munmap(regions.at[i].ptr, regions.at[i].bytes + 1);
    regions.at[i] = regions.at[--regions.count];
  }
  for (size_t i = files.count; i--;) {
    if (entry && !is_of(&files.at[i], entry)) continue;
    close(files.at[i].id);
    files.at[i] = files.at[--files.count];
  }
}

void inherited_drop(const char *name) { drop(name ? file_entry(name).name : NULL); }

bool inherited_add(const char *name, int version, struct entries *copies, const char *routed) {
  struct entry marker = saved_marker(name, version, 0), file = file_entry(name);
  struct entries own = {0};
  inherited_drop(name);
  bool ok = copies_reserve(&own, &(struct entries){&marker, 1}) && entries_add(&regions, *own.at);
  for (; ok && copies->count; copies->count -= ok) ok = entries_add(&regions, copies->at[copies->count - 1]);
  entries_clear(&own);
  if (ok && routed) ok = ((file.id = open(routed, O_RDONLY | O_CLOEXEC)) >= 0 || dropin_fail("open %s: %m", routed)) && entries_add(&files, file);
  if (!ok) inherited_drop(name);
  return ok;
}

bool inherited_carry(const char *name, const struct entries *carried, struct entries *all) {
  struct entry own = file_entry(name);
  bool ok = true;
  for (size_t i = 0; i < carried->count; i++) drop(carried->at[i].name);
  for (size_t i = 0; ok && i < regions.count; i++) ok = is_of(&regions.at[i], own.name) || entries_add(all, regions.at[i]);
  for (size_t i = 0; ok && i < files.count; i++) ok = is_of(&files.at[i], own.name) || saved_carry_file(&files.at[i]);
  return ok;
}
