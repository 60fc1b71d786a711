#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <unistd.h>

#include "adopted.h"
#include "history.h"

enum { LABEL_BYTES = 1000 };
/* A token's high bits are the same in all runs of a job. The rest count up from a random start. */
#define JOB_BITS (UINT64_MAX << 40)

static unsigned own_id;
static uint64_t found_token, last_token;
static bool found_inherited;

/* Every name but carried_for is in carried (a file's id is a descriptor, and its ptr its whole name), as the newest checkpoint has it.
 * So is the marker that carried_for had, but no checkpoint takes that along. */
static struct entries carried, carried_files;
static char carried_for[NAME_BYTES];
static bool job_is_empty;
static int64_t replaced_id; /* of the checkpoint that the run found, if KEDGE_REPLACE gives that up */
static struct entries firsts; /* the lowest version that each name is known to have had */

/* Returns what follows "NAME:" in entry, or NULL. */
static const char *after_name(const char *entry, const char *name) {
  size_t length = strlen(name);
  return !strncmp(entry, name, length) && entry[length] == ':' ? entry + length + 1 : NULL;
}

static bool saved_entry(size_t index, struct entry *entry, int *is_file) {
  const char *name;
  *entry = (struct entry){0};
  if (kedge_saved_entry(dropin.kedge, index, &name, &entry->bytes, is_file) != KEDGE_OK) return false;
  snprintf(entry->name, sizeof entry->name, "%s", name);
  return true;
}

/* Returns the lowest version of name, now that it has had this one. */
static int note_first(const char *name, int version) {
  struct entry entry = {.id = version}, *known = entries_find(&firsts, name);
  if (known) return known->id = MIN(known->id, version);
  strcpy(entry.name, name);
  entries_add(&firsts, entry);
  return version;
}

int saved_first_version(const char *name) {
  const struct entry *known = entries_find(&firsts, name);
  return known ? known->id : INT_MAX;
}

static uint64_t job_of_store(void) { return hash_of(kedge_store_name(dropin.kedge)) << 40; }

bool saved_open(unsigned id) {
  own_id = id;
  entries_clear(&firsts);
  if (!dropin_everywhere(getentropy(&last_token, sizeof last_token) == 0 || dropin_fail("get random bytes: %m"))) return false;
  last_token &= ~(UINT64_C(1) << 39); /* room to count */
  int code = dropin_probe(NULL), is_file, names = 0;
  /* A job may go back to a checkpoint with no token more than once, and must be the same job each time. */
  if (code == KEDGE_OK) last_token = job_of_store() | (last_token & ~JOB_BITS);
  if (dropin.comm != MPI_COMM_NULL) MPI_Bcast(&last_token, 1, MPI_UINT64_T, 0, dropin.comm);
  job_is_empty = code == KEDGE_NONE, replaced_id = dropin_may_replace() ? dropin.found_id : 0;
  if (code != KEDGE_OK) return job_is_empty;
  struct entry entry;
  for (size_t i = 0; saved_entry(i, &entry, &is_file); i++) {
    char name[NAME_BYTES];
    unsigned saved_id;
    uint64_t token = 0;
    int version, first = INT_MAX;
    if (sscanf(entry.name, "%127[^:]:veloc1@%d/%u/%" SCNx64 "/%d", name, &version, &saved_id, &token, &first) < 3) continue;
    if (!dropin_may_replace()) note_first(name, MIN(first, version));
    if (token) last_token = (token & JOB_BITS) | (last_token & ~JOB_BITS);
    if (saved_id != id)
      return dropin_fail("this rank saved its checkpoint with the id %u, and now has %u; give each rank the id that it had",
                         saved_id, id);
    strcpy(carried_for, names++ ? "" : name);
  }
  return names > 0 ||
         dropin_tell(
             "the job's checkpoint was not written through veloc.h; use another store, or clear this one with `kedge reset`");
}

void saved_close(void) {
  entries_protect(&(struct entries){0});
  copies_free(&carried);
  for (size_t i = 0; i < carried_files.count; i++) close(carried_files.at[i].id), free(carried_files.at[i].ptr);
  entries_clear(&carried_files);
  *carried_for = 0;
}

int saved_find(const char *name, int *version, struct entries *regions) {
  /* A probe must not overtake this run's own checkpoint. */
  dropin_wait(KEDGE_SAVED);
  int code = dropin_probe(NULL), is_file;
  if (code != KEDGE_OK) return code;
  code = KEDGE_NONE;
  found_token = 0, found_inherited = false;
  struct entry entry;
  for (size_t i = 0; saved_entry(i, &entry, &is_file); i++) {
    const char *rest = after_name(entry.name, name);
    int fields = rest ? sscanf(rest, "veloc1@%d/%*u/%" SCNx64, version, &found_token) : 0;
    if (fields >= 1) code = KEDGE_OK, found_inherited = fields == 2 && !found_token;
    if (rest && regions && sscanf(rest, "%d", &entry.id) == 1 && !entries_add(regions, entry)) return KEDGE_ESYSTEM;
  }
  return code;
}

uint64_t saved_token(void) { return found_token; }

bool saved_is_inherited(void) { return found_inherited; }

bool saved_is_empty(void) { return job_is_empty; }

bool saved_next_name(size_t *at, char name[NAME_BYTES], int *version, uint64_t *token) {
  struct entry entry;
  *token = 0;
  while (saved_entry((*at)++, &entry, NULL))
    if (sscanf(entry.name, "%127[^:]:veloc1@%d/%*u/%" SCNx64, name, version, token) >= 2) return true;
  return false;
}

uint64_t saved_next_token(void) { return ++last_token; }

unsigned saved_job_mark(void) { return (unsigned)(last_token >> 40); }

bool saved_is_of_job(uint64_t token) { return token && !((token ^ last_token) & JOB_BITS); }

/* An open file outlives the checkpoint call that takes the restored ones away. */
static bool hold_file(struct entry *file) {
  char path[PATH_MAX];
  return dropin_ok(kedge_read_path(dropin.kedge, file->ptr, path, sizeof path)) &&
         ((file->id = open(path, O_RDONLY | O_CLOEXEC)) >= 0 || dropin_fail("open %s: %m", path));
}

bool saved_carry_file(const struct entry *file) {
  char held[32], path[PATH_MAX];
  snprintf(held, sizeof held, "/proc/self/fd/%d", file->id);
  if (!dropin_ok(kedge_write_path(dropin.kedge, file->ptr ? file->ptr : file->name, path, sizeof path))) return false;
  /* A file that the program has named itself may belong to any version, so a new one stays. */
  return (!strstr(file->name, ":file") && access(path, F_OK) == 0) || dropin_copy(held, path, 0600);
}

#define WROTE ":file-wrote:"

bool saved_claim_side_files(const char *name, const char *routed) {
  char path[PATH_MAX];
  int length = snprintf(path, sizeof path, "%.*s", (int)(basename(routed) - routed), routed);
  DIR *dir = opendir(path);
  bool ok = dir;
  for (const struct dirent *e; ok && (e = readdir(dir));) {
    if (!strcmp(e->d_name, ".") || !strcmp(e->d_name, "..") || after_name(e->d_name, name)) continue;
    snprintf(path + length, sizeof path - length, "%s" WROTE "%" PRIx64, name, hash_of(e->d_name));
    ok = mknod(path, S_IFREG | 0600, 0) == 0 || errno == EEXIST;
  }
  ok = ok || dropin_fail("note the files beside %s: %m", routed);
  if (dir) closedir(dir);
  return ok;
}

/* Whether the saved version of name wrote that file, or the directory that it is in. */
static bool is_side_file_of(const char *name, const char *file) {
  char top[PATH_MAX], claim[ENTRY_BYTES];
  snprintf(top, sizeof top, "%.*s", (int)strcspn(file, "/"), file);
  snprintf(claim, sizeof claim, "%s" WROTE "%" PRIx64, name, hash_of(top));
  struct entry entry;
  for (size_t i = 0; !strstr(top, ":file") && saved_entry(i, &entry, NULL); i++)
    if (!strcmp(entry.name, claim)) return true;
  return false;
}

/* The program's memory has moved on, and its last vote may have failed on another rank, so only
 * the saved checkpoint knows what the other names hold. */
static int fetch_others(const char *name, bool afresh) {
  saved_close();
  kedge_info_t info;
  int code = dropin_probe(&info), is_file;
  /* A probe falls back as it would for a new run. This one has moved on, and would give the other names their older versions. */
  if (code >= 0 && info.id < dropin.held_id) {
    dropin_tell("checkpoint %lld, which has the other names' latest versions, is out of reach, so %s cannot be saved now", (long long)dropin.held_id, name);
    return KEDGE_EUNREACHABLE;
  }
  if (code != KEDGE_OK) return code;
  if (afresh && info.id <= replaced_id) return KEDGE_NONE;
  struct entries others = {0};
  struct entry entry;
  bool ok = true;
  for (size_t i = 0; ok && saved_entry(i, &entry, &is_file); i++) {
    const char *own = after_name(entry.name, name), *whole;
    if (!(is_file || is_own_entry(entry.name)) || adopted_is_entry(entry.name) || (own && strncmp(own, "veloc1@", strlen("veloc1@")))) continue;
    entry.id = -1;
    if (is_file && (ok = dropin_ok(kedge_saved_entry(dropin.kedge, i, &whole, NULL, NULL)))) {
      if (is_side_file_of(name, whole)) continue;
      ok = (entry.ptr = strdup(whole)) || dropin_no_memory();
    }
    ok = ok && entries_add(is_file ? &carried_files : &others, entry);
  }
  ok = ok && copies_reserve(&carried, &others) && dropin_ok(entries_protect(&carried));
  entries_clear(&others);
  /* Even after a failure here, since the other ranks wait for this one. */
  if ((code = entries_restore(dropin_reread)) != KEDGE_OK) return code;
  for (size_t i = 0; ok && i < carried_files.count; i++) ok = hold_file(&carried_files.at[i]);
  return ok ? KEDGE_OK : KEDGE_ESYSTEM;
}

bool saved_carry_others(const char *name, bool afresh) {
  if (!job_is_empty && strcmp(carried_for, name)) {
    dropin_wait(KEDGE_SAVED);
    if (dropin.comm != MPI_COMM_NULL) MPI_Allreduce(MPI_IN_PLACE, &dropin.held_id, 1, MPI_INT64_T, MPI_MAX, dropin.comm);
    int code;
    while ((code = fetch_others(name, afresh)) == KEDGE_ELOST) continue;
    if (!dropin_everywhere(code >= 0)) return false;
  }
  job_is_empty = false;
  strcpy(carried_for, name);
  return true;
}

/* Names that do not fit are left out. */
static void write_label(const char *name, const struct entries *instead, char *label, size_t room) {
  size_t first = (size_t)snprintf(label, room, "%s", name), length = first;
  for (size_t i = 0; i < carried.count && length + ENTRY_BYTES < room; i++) {
    char other[NAME_BYTES];
    int version;
    if (sscanf(carried.at[i].name, "%127[^:]:veloc1@%d", other, &version) != 2 || !strcmp(other, name)) continue;
    const struct entry *known = entries_find(instead, other);
    length += (size_t)sprintf(label + length, "%s %s %d", length == first ? " (with" : ",", other, known ? known->id : version);
  }
  if (length > first) strcpy(label + length, ")");
}

static int version_in_marker(const char *name, const char *label) {
  char other[NAME_BYTES];
  int version, used;
  for (label = strstr(label, "(with"); label && sscanf(label, "%*s %127s %d%n", other, &version, &used) == 2; label += used)
    if (!strcmp(other, name)) return version;
  return -1;
}

int saved_version_beside(const char *other, const char *name) {
  int version;
  for (const struct entry *e = carried.at; e < carried.at + carried.count; e++) {
    const char *rest = after_name(e->name, other), *label = e->ptr;
    if (rest && sscanf(rest, "veloc1@%d", &version) == 1 && e->bytes == LABEL_BYTES) return strcmp(name, other) ? version_in_marker(name, label) : version;
  }
  return -1;
}

struct entry saved_marker(const char *name, int version, uint64_t token) {
  struct entry marker = {0};
  snprintf(marker.name, sizeof marker.name, "%s:veloc1@%d/%u/%" PRIx64 "/%d", name, version, own_id, token, note_first(name, version));
  return marker;
}

bool saved_commit(const char *name, int version, uint64_t token, const struct entries *regions, const struct entries *behind,
                  enum capture capture, bool wait) {
  static char beside[LABEL_BYTES];
  char label[LABEL_BYTES];
  struct entry marker = saved_marker(name, version, token);
  marker.ptr = beside, marker.bytes = sizeof beside;
  write_label(name, &(struct entries){0}, label, sizeof label);
  write_label(name, behind, beside, sizeof beside);

  struct entries all = {0};
  bool ok = inherited_carry(name, &carried, &all);
  for (size_t i = 0; ok && i < regions->count; i++) ok = entries_add(&all, regions->at[i]);
  for (size_t i = 0; ok && i < carried.count; i++) ok = after_name(carried.at[i].name, name) || entries_add(&all, carried.at[i]);
  for (size_t i = 0; ok && i < carried_files.count; i++) ok = saved_carry_file(&carried_files.at[i]);
  ok = ok && adopted_list(&all) && entries_add(&all, marker) && dropin_ok(entries_protect(&all));
  entries_clear(&all);
  return ok ? dropin_checkpoint(label, version, capture, wait)
            : dropin_skip("a rank could not gather its regions; see the job's output");
}
