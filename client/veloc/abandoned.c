#define _GNU_SOURCE
#include "abandoned.h"

#include <dirent.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/param.h>
#include <unistd.h>

#include "history.h"
#include "writer.h"

static struct entries unsorted; /* names whose links could not be sorted, on rank 0 */

/* What the job did after the checkpoint that it goes on from. */
struct left {
  kedge_kept_t *kept;
  kedge_times_t *times;
  size_t count;
  int64_t step;                        /* of that checkpoint */
  int64_t began_ms, from_ms, until_ms; /* of the job's first, of that one, and of the last that it left */
};

/* Links of these versions are in doubt as long as they are younger than the job. */
struct doubt {
  int64_t lowest, highest, began_ms;
};

static bool note_path(const char *directory, const char *name, const char *kind, char path[PATH_MAX]) {
  return print_path(path, "%s/" NOTES "/%s-%" PRIx64 ".%s", directory, name, saved_job(), kind);
}

int64_t abandoned_from(const char *directory, const char *name) {
  char path[PATH_MAX];
  int64_t version;
  FILE *file = note_path(directory, name, "own", path) ? fopen(path, "re") : NULL;
  if (!file || fscanf(file, "%" SCNd64, &version) != 1) version = INT64_MAX;
  if (file) fclose(file);
  return version;
}

static bool note_own(const char *directory, unsigned id, const char *name, int64_t version) {
  char path[PATH_MAX], text[32];
  return version >= abandoned_from(directory, name) ||
         (note_path(directory, name, "own", path) && dropin_write_file(path, id, text, (size_t)sprintf(text, "%" PRId64 "\n", version)));
}

static struct doubt read_doubt(const char *directory, const char *name) {
  char path[PATH_MAX];
  struct doubt d;
  FILE *file = note_path(directory, name, "doubt", path) ? fopen(path, "re") : NULL;
  if (!file || fscanf(file, "%" SCNd64 " %" SCNd64 " %" SCNd64, &d.lowest, &d.highest, &d.began_ms) != 3) d = (struct doubt){INT64_MAX, -1, INT64_MAX};
  if (file) fclose(file);
  return d;
}

static bool note_doubt(const char *directory, unsigned id, const char *name, struct doubt d) {
  char path[PATH_MAX], text[96];
  int bytes = sprintf(text, "%" PRId64 " %" PRId64 " %" PRId64 "\n", d.lowest, d.highest, d.began_ms);
  return note_path(directory, name, "doubt", path) && dropin_write_file(path, id, text, (size_t)bytes);
}

/* Returns the version of a link, or -1 for any other entry. Kedge makes nothing else there. */
static int parse_link(const char *directory, const char *entry, char name[NAME_BYTES], char path[PATH_MAX]) {
  int version, end = 0;
  char first;
  sscanf(entry, "%127[^-]-%*u-%d.dat%n", name, &version, &end);
  return end && !entry[end] && print_path(path, "%s/%s", directory, entry) && readlink(path, &first, 1) == 1 && first == '/' ? version : -1;
}

static int64_t mtime_ms(int (*look)(const char *, struct stat *), const char *path) {
  struct stat info;
  return look(path, &info) == 0 ? dropin_mtime_ns(&info) / 1000000 : 0;
}

struct link {
  int version;
  int64_t written_ms;
  uint64_t token;
};

/* Reads on to the next link of a name. */
static bool next_link(DIR *dir, const char *directory, const char *name, struct link *link) {
  for (struct dirent *e; dir && (e = readdir(dir));) {
    char other[NAME_BYTES], path[PATH_MAX];
    int version = strncmp(e->d_name, name, strlen(name)) ? -1 : parse_link(directory, e->d_name, other, path);
    if (version < 0 || strcmp(other, name)) continue;
    /* A copy of the directory has new links to the old files. */
    int64_t linked_ms = mtime_ms(lstat, path), written_ms = mtime_ms(stat, path);
    *link = (struct link){version, MIN(linked_ms, written_ms), writer_behind(directory, path).token};
    return true;
  }
  return false;
}

static bool list_left(kedge_info_t now, struct left *left) {
  *left = (struct left){.step = now.step, .began_ms = INT64_MAX, .from_ms = INT64_MAX};
  if (!dropin_ok(kedge_list_taken(dropin.kedge, &left->kept, &left->times, &left->count))) return false;
  for (size_t i = 0; i < left->count; i++) {
    kedge_times_t t = left->times[i];
    if (left->kept[i].id == now.id && t.taken_ms) left->from_ms = t.taken_ms, left->began_ms = t.taken_ms - t.clock_ms;
    if (left->kept[i].passed_over) left->until_ms = MAX(left->until_ms, t.taken_ms);
  }
  return true;
}

/* Notes the versions of a name that the runs which were left wrote, as their labels and tokens show. Times prove nothing, since files may be staged in again.
 * They only raise a doubt, for a link that is later than the checkpoint which the job went back to, or younger than the job and ahead of its step.
 * The version of the checkpoint's own step belongs to its round, whoever wrote it. */
static bool sort_out(const char *directory, unsigned id, const char *name, const struct left *left) {
  int64_t own = abandoned_from(directory, name);
  struct doubt known = read_doubt(directory, name), doubt = known;
  for (size_t i = 0; i < left->count; i++) {
    const kedge_kept_t *k = &left->kept[i];
    int64_t version = k->passed_over && *k->label ? saved_version_in(name, k->label, k->step) : -1;
    if (version >= 0 && version != left->step) own = MIN(own, version);
  }
  DIR *dir = opendir(directory);
  for (struct link l; next_link(dir, directory, name, &l);) {
    if (l.version >= own || l.version == left->step) continue;
    bool after = l.written_ms > left->from_ms;
    if (after && saved_is_of_job(l.token)) own = l.version;
    else if (!l.token && ((after && left->from_ms < left->until_ms) || (l.written_ms > left->began_ms && l.version > left->step)))
      doubt = (struct doubt){MIN(doubt.lowest, l.version), MAX(doubt.highest, l.version), MIN(doubt.began_ms, left->began_ms)};
  }
  if (dir) closedir(dir);
  return note_own(directory, id, name, own) && (!memcmp(&doubt, &known, sizeof doubt) || note_doubt(directory, id, name, doubt));
}

static bool doubt_stands(const char *directory, const char *name) {
  struct doubt doubt = read_doubt(directory, name);
  int64_t own = abandoned_from(directory, name);
  bool stands = false;
  DIR *dir = doubt.highest >= 0 ? opendir(directory) : NULL;
  for (struct link l; !stands && next_link(dir, directory, name, &l);)
    stands = !l.token && l.version >= doubt.lowest && l.version <= doubt.highest && l.version < own && l.written_ms > doubt.began_ms;
  if (dir) closedir(dir);
  return stands;
}

/* Lists the names that have links but are not in the checkpoint, unless that has a token. */
static void list_lacking(const char *directory, struct entries *lacking) {
  struct entries held = {0};
  struct entry entry = {0};
  uint64_t token = 0;
  for (size_t at = 0; !token && saved_next_name(&at, entry.name, &entry.id, &token);) entries_add(&held, entry);
  DIR *dir = token ? NULL : opendir(directory);
  for (struct dirent *e; dir && (e = readdir(dir));) {
    char path[PATH_MAX];
    if (sscanf(e->d_name, "%127[^-]", entry.name) == 1 && !entries_find(&held, entry.name) && !entries_find(lacking, entry.name) &&
        parse_link(directory, e->d_name, entry.name, path) >= 0)
      entries_add(lacking, entry);
  }
  if (dir) closedir(dir);
  entries_clear(&held);
}

void abandoned_review(const char *directory, unsigned id) {
  kedge_info_t now;
  struct entries lacking = {0};
  struct left left = {0};
  entries_clear(&unsorted);
  if (*directory && dropin_probe(&now) == KEDGE_OK && dropin.rank == 0) list_lacking(directory, &lacking);
  bool listed = lacking.count && list_left(now, &left);
  for (size_t i = 0; i < lacking.count; i++)
    if (!listed || !sort_out(directory, id, lacking.at[i].name, &left)) entries_add(&unsorted, lacking.at[i]);
  free(left.kept), free(left.times);
  entries_clear(&lacking);
}

bool abandoned_in_doubt(const char *directory, const char *name) {
  if (dropin_everywhere(!*directory || dropin.rank != 0 || !(entries_find(&unsorted, name) || doubt_stands(directory, name)))) return false;
  dropin_tell("Kedge cannot tell whether %s/%s-*.dat are from a run that this job has left. If they are, move those links away. "
              "If the job took them over, date them and their files before its first checkpoint with `touch -h -d`",
              directory, name);
  return true;
}
