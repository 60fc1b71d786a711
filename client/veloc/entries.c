#define _GNU_SOURCE
#include "entries.h"

#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

#include "base/ulimits.h"

static struct entries protected; /* sorted by name */

bool entries_add(struct entries *list, struct entry entry) {
  /* The capacity is the power of two at or above count. */
  if ((list->count & (list->count - 1)) == 0) {
    struct entry *grown = reallocarray(list->at, list->count ? 2 * list->count : 1, sizeof entry);
    if (!grown) return dropin_no_memory();
    list->at = grown;
  }
  list->at[list->count++] = entry;
  return true;
}

struct entry *entries_find(const struct entries *list, const char *name) {
  for (size_t i = 0; i < list->count; i++)
    if (!strcmp(list->at[i].name, name)) return &list->at[i];
  return NULL;
}

bool entries_note(struct entries *list, const char *name, int id) {
  struct entry entry = {.id = id}, *known = entries_find(list, name);
  if (known) return known->id = id, true;
  snprintf(entry.name, sizeof entry.name, "%s", name);
  return entries_add(list, entry);
}

void entries_clear(struct entries *list) {
  free(list->at);
  *list = (struct entries){0};
}

struct entry region_entry(const char *name, int id, void *ptr, size_t bytes) {
  struct entry entry = {.ptr = ptr, .bytes = bytes, .id = id};
  snprintf(entry.name, sizeof entry.name, "%s:%d", name, id);
  return entry;
}

struct entry file_entry(const char *name) {
  struct entry entry = {0};
  snprintf(entry.name, sizeof entry.name, "%s:file", name);
  return entry;
}

static int by_name(const void *a, const void *b) { return strcmp(((const struct entry *)a)->name, ((const struct entry *)b)->name); }

static struct entry *find_protected(const struct entry *named) {
  return protected.count ? bsearch(named, protected.at, protected.count, sizeof *named, by_name) : NULL;
}

static struct entry *protected_alike(const struct entry *entry) {
  struct entry *found = find_protected(entry);
  return found && found->ptr == entry->ptr && found->bytes == entry->bytes ? found : NULL;
}

int entries_protect(const struct entries *list) {
  /* Regions that swap places would overlap if they moved one at a time. In protected, an id of 1 says that the region stays. */
  for (size_t i = 0; i < protected.count; i++) protected.at[i].id = 0;
  for (size_t i = 0; i < list->count; i++) {
    struct entry *stays = protected_alike(&list->at[i]);
    if (stays) stays->id = 1;
  }
  for (size_t i = 0; i < protected.count; i++)
    if (!protected.at[i].id) kedge_unprotect(dropin.kedge, protected.at[i].name);
  struct entries now = {0};
  int code = KEDGE_OK;
  for (size_t i = 0; i < list->count; i++) {
    struct entry entry = list->at[i];
    if (!protected_alike(&entry)) {
      if (code) continue;
      /* A name that failed stops checkpoints. It is listed as no memory at all, so that the next call withdraws it. */
      if ((code = kedge_protect(dropin.kedge, entry.name, entry.ptr, entry.bytes))) entry.ptr = MAP_FAILED;
    }
    if (entries_add(&now, entry)) continue;
    kedge_unprotect(dropin.kedge, entry.name);
    code = KEDGE_ESYSTEM;
  }
  entries_clear(&protected);
  protected = now;
  if (now.count) qsort(now.at, now.count, sizeof *now.at, by_name);
  return code;
}

bool is_own_entry(const char *entry) {
  const char *rest = strchr(entry, ':');
  return rest == entry || (rest++ && (!strcmp(rest, "file") || !strncmp(rest, "veloc1@", strlen("veloc1@")) || !rest[strspn(rest, "-0123456789")]));
}

int entries_restore(int (*restore)(void)) {
  int code = restore(), is_file;
  const char *name;
  for (size_t i = 0; code == KEDGE_OK && kedge_saved_entry(dropin.kedge, i, &name, NULL, &is_file) == KEDGE_OK; i++) {
    struct entry saved;
    snprintf(saved.name, sizeof saved.name, "%s", name);
    if (!is_file && is_own_entry(name) && !find_protected(&saved)) kedge_unprotect(dropin.kedge, name);
  }
  return code;
}

static int by_address(const void *a, const void *b) {
  uintptr_t x = (uintptr_t)((const struct entry *)a)->ptr, y = (uintptr_t)((const struct entry *)b)->ptr;
  return (x > y) - (x < y);
}

bool entries_overlap(struct entries *list) {
  if (list->count > 1) qsort(list->at, list->count, sizeof *list->at, by_address);
  uintptr_t end = 0;
  for (const struct entry *e = list->at; e < list->at + list->count; e++) {
    if (e->bytes == 0) continue;
    if ((uintptr_t)e->ptr < end) return true;
    end = (uintptr_t)e->ptr + e->bytes;
  }
  return false;
}

void copies_free(struct entries *list) {
  if (list->count > 0) entries_protect(&(struct entries){0});
  for (size_t i = 0; i < list->count; i++) munmap(list->at[i].ptr, list->at[i].bytes + 1);
  entries_clear(list);
}

bool copies_reserve(struct entries *list, const struct entries *model) {
  bool fits = list->count == model->count;
  for (size_t i = 0; fits && i < list->count; i++) fits = list->at[i].bytes == model->at[i].bytes;
  if (fits)
    kedge_before_write(dropin.kedge, NULL);
  else
    copies_free(list);
  for (size_t i = 0; i < model->count; i++) {
    struct entry copy = model->at[i];
    if (fits) {
      copy.ptr = list->at[i].ptr;
      list->at[i] = copy;
      continue;
    }
    /* One byte more, since a region may be empty and a mapping may not. */
    copy.ptr = mmap(NULL, copy.bytes + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (copy.ptr == MAP_FAILED)
      return dropin_fail("no memory for a copy of the %zu bytes of %s: %s", copy.bytes, copy.name, kdg_strerror(errno));
    madvise(copy.ptr, copy.bytes, MADV_HUGEPAGE);
    if (!entries_add(list, copy)) return false;
  }
  return true;
}
