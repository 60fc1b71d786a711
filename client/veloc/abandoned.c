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

static struct entries doubted; /* names, on rank 0 */

/* What the job did after the checkpoint that it goes on from. */
struct left {
  kedge_kept_t *kept;
  kedge_times_t *times;
  size_t count;
  int64_t step;                        /* of that checkpoint */
  int64_t began_ms, from_ms, until_ms; /* of the job's first, of that one, and of the last that it left */
};

static bool own_path(const char *directory, const char *name, char path[PATH_MAX]) {
  return print_path(path, "%s/" NOTES "/%s-%" PRIx64 ".own", directory, name, saved_job());
}

int64_t abandoned_from(const char *directory, const char *name) {
  char path[PATH_MAX];
  int64_t version;
  FILE *file = own_path(directory, name, path) ? fopen(path, "re") : NULL;
  if (!file || fscanf(file, "%" SCNd64, &version) != 1) version = INT64_MAX;
  if (file) fclose(file);
  return version;
}

static bool note_own(const char *directory, unsigned id, const char *name, int64_t version) {
  char path[PATH_MAX], text[32];
  return version >= abandoned_from(directory, name) ||
         (own_path(directory, name, path) && dropin_write_file(path, id, text, (size_t)sprintf(text, "%" PRId64 "\n", version)));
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

/* Marks the versions of a name that the runs which were left wrote. Returns false if a later link may be theirs too, or if one
 * is younger than the job and ahead of its step, as when the checkpoints that would tell are lost or gone.
 * The version of the checkpoint's own step belongs to its round, whoever wrote it. */
static bool sort_out(const char *directory, unsigned id, const char *name, const struct left *left) {
  int64_t own = abandoned_from(directory, name), unclear = INT64_MAX;
  for (size_t i = 0; i < left->count; i++) {
    const kedge_kept_t *k = &left->kept[i];
    int64_t version = k->passed_over && *k->label ? saved_version_in(name, k->label, k->step) : -1;
    if (version >= 0 && version != left->step) own = MIN(own, version);
  }
  DIR *dir = opendir(directory);
  for (struct dirent *e; dir && (e = readdir(dir));) {
    char other[NAME_BYTES], path[PATH_MAX];
    int version = strncmp(e->d_name, name, strlen(name)) ? -1 : parse_link(directory, e->d_name, other, path);
    if (version < 0 || version >= own || version == left->step || strcmp(other, name)) continue;
    /* A copy of the directory has new links to the old files. */
    int64_t linked_ms = mtime_ms(lstat, path), written_ms = MIN(linked_ms, mtime_ms(stat, path));
    bool after = written_ms > left->from_ms;
    if (after && (linked_ms <= left->until_ms || saved_is_of_job(writer_behind(directory, path).token))) own = version;
    else if (after && left->from_ms < left->until_ms) unclear = MIN(unclear, version);
    else if (written_ms > left->began_ms && version > left->step) unclear = MIN(unclear, version);
  }
  if (dir) closedir(dir);
  return note_own(directory, id, name, own) && unclear >= own;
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
  entries_clear(&doubted);
  if (*directory && dropin_probe(&now) == KEDGE_OK && dropin.rank == 0) list_lacking(directory, &lacking);
  bool listed = lacking.count && list_left(now, &left);
  for (size_t i = 0; i < lacking.count; i++)
    if (!listed || !sort_out(directory, id, lacking.at[i].name, &left)) entries_add(&doubted, lacking.at[i]);
  free(left.kept), free(left.times);
  entries_clear(&lacking);
}

bool abandoned_in_doubt(const char *directory, const char *name) {
  if (dropin_everywhere(!entries_find(&doubted, name))) return false;
  dropin_tell("Kedge cannot tell whether %s/%s-*.dat are from a run that this job has left. If they are, move those links away. "
              "If the job took them over, date them and their files before its first checkpoint with `touch -h -d`",
              directory, name);
  return true;
}
