#define _GNU_SOURCE
#include "adopted.h"

#include <dirent.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "writer.h"

#define SETTING "KEDGE_VELOC_ADOPT"
#define ADOPTED ":adopted:"
#define DECLINED ":declined:"

static const char *persistent; /* empty if it is not set, or if this rank does not list it */
static unsigned own_id;
static struct entries decided; /* the id is whether the name is adopted */

/* A file of regions has no path behind it, and only the real library writes those. */
static bool is_anonymous(const char *entry) {
  char link[PATH_MAX];
  if (!print_path(link, "%s/%s", persistent, entry)) return false;
  struct writer w = writer_behind(persistent, link);
  return *w.path && !w.token;
}

static bool is_saved(const char *wanted) {
  char name[NAME_BYTES];
  int version;
  uint64_t token;
  for (size_t at = 0; !saved_is_empty() && saved_next_name(&at, name, &version, &token);)
    if (!strcmp(name, wanted)) return true;
  return false;
}

/* Lists the names that need a decision, among those that the checkpoint lacks, or only the one given.
 * A version is of no use without this rank's file, so the other ranks' are not looked at. */
static bool list_open(const char *only, struct entries *open) {
  DIR *dir = opendir(persistent);
  if (!dir) return errno == ENOENT || errno == ENOTDIR || dropin_fail("read %s: %m", persistent);
  bool ok = true;
  for (struct dirent *e; ok && (e = readdir(dir));) {
    char name[NAME_BYTES];
    unsigned id;
    int end = 0;
    sscanf(e->d_name, "%127[A-Za-z0-9_.]-%u-%*u.dat%n", name, &id, &end);
    if (!end || e->d_name[end] || id != own_id || entries_find(&decided, name) || entries_find(open, name)) continue;
    if ((only ? !strcmp(name, only) : !is_saved(name)) && is_anonymous(e->d_name)) ok = entries_note(open, name, 0);
  }
  closedir(dir);
  return ok;
}

static bool ask_user(const struct entries *open) {
  char names[2048];
  size_t length = 0;
  for (size_t i = 0; i < open->count && length + ENTRY_BYTES < sizeof names; i++)
    length += (size_t)sprintf(names + length, "%s%s", i ? "," : "", open->at[i].name);
  return dropin_tell(
      "%s has links of %s that do not say which job made them, so they may be from a run that this job has left. "
      "Move away any that are, and run the job once with " SETTING " set to the names that it takes over from there, "
      "such as " SETTING "=%s, or to none",
      persistent, names, names);
}

/* Adopts the names in the setting. A slip there must not pass for the word that the right name is declined. */
static bool adopt_named(const char *names, const struct entries *open) {
  if (!strcmp(names, "none")) return true;
  for (size_t length; *(names += strspn(names, ", ")); names += length) {
    char name[NAME_BYTES];
    snprintf(name, sizeof name, "%.*s", (int)(length = strcspn(names, ", ")), names);
    struct entries linked = {0};
    bool ok = list_open(name, &linked), known = linked.count || entries_find(&decided, name);
    entries_clear(&linked);
    if (!ok || (known && !entries_note(&decided, name, true))) return false;
    if (!known && open->count) return dropin_tell(SETTING " names \"%s\", which has no links to take over", name) || ask_user(open);
  }
  return true;
}

static bool decide(const char *only) {
  const char *named = getenv(SETTING);
  bool told = named && *named;
  struct entries open = {0};
  if (!*persistent) return true;
  bool ok = list_open(only, &open) && (told ? adopt_named(named, &open) : saved_is_empty() || !open.count || ask_user(&open));
  for (size_t i = 0; ok && i < open.count; i++) ok = entries_find(&decided, open.at[i].name) || entries_note(&decided, open.at[i].name, !told);
  entries_clear(&open);
  return ok;
}

static bool read_decisions(void) {
  const char *entry;
  bool ok = true;
  for (size_t i = 0; ok && !saved_is_empty() && kedge_saved_entry(dropin.kedge, i, &entry, NULL, NULL) == KEDGE_OK; i++)
    if (adopted_is_entry(entry)) ok = entries_note(&decided, strrchr(entry, ':') + 1, !strncmp(entry, ADOPTED, strlen(ADOPTED)));
  return ok;
}

bool adopted_open(const char *directory, unsigned id) {
  persistent = dropin.rank == 0 ? directory : "", own_id = id;
  entries_clear(&decided);
  return read_decisions() && decide(NULL);
}

bool adopted_settle(const char *name) { return entries_find(&decided, name) || decide(name); }

bool adopted_declines(const char *name, const char *entry) {
  const struct entry *decision = entries_find(&decided, name);
  return decision && !decision->id && is_anonymous(entry);
}

bool adopted_list(struct entries *all) {
  bool ok = true;
  for (size_t i = 0; ok && i < decided.count; i++) {
    struct entry entry = {0};
    snprintf(entry.name, sizeof entry.name, "%s%.127s", decided.at[i].id ? ADOPTED : DECLINED, decided.at[i].name);
    ok = entries_add(all, entry);
  }
  return ok;
}

bool adopted_is_entry(const char *entry) { return *entry == ':'; }
