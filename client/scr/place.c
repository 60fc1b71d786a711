/* A dataset's files at their own paths. They get there by rename, once all are whole and the
 * checkpoint is saved, so a crash leaves either the old files or a move that a restart can finish. */
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "own.h"

static bool exists(const char *path) { return faccessat(AT_FDCWD, path, F_OK, AT_SYMLINK_NOFOLLOW) == 0; }

bool is_staged(const struct dataset *d, const struct file *f) {
  char staged[SCR_MAX_FILENAME];
  return !S_ISDIR(f->mode) && staged_path(d, f, staged) && exists(staged);
}

bool dataset_would_overwrite(const struct dataset *d, bool whole) {
  char own[SCR_MAX_FILENAME];
  bool taken = false;
  FOR_EACH_FILE(f, d) taken = taken || (own_path(f.key, own) && exists(own) && (is_staged(d, &f) || (whole && is_routed_directory(d, &f))));
  return on_any_rank(taken);
}

static bool make_directory(const struct file *f, const char *own) {
  return dropin_make_parents(own) && (mkdir(own, (f->mode & 07777) | 0700) == 0 || errno == EEXIST || dropin_fail("create %s: %m", own));
}

/* Damage leaves a file's size and time as they were. */
static enum finding examine_bytes(const struct dataset *d, const struct file *f) {
  enum finding found = examine(d, f);
  return found == SAME && d->where == IN_KEDGE && !S_ISDIR(f->mode) && compare_with_held(d, f) != SAME_BYTES ? FOREIGN : found;
}

/* The files that a move concerns. */
enum choice { EVERY_FILE, STAGED_FILES };

struct move {
  enum choice moved, entered;
  bool careful;
  enum { NO_SWEEP, SWEEP_KNOWN, SWEEP_ALL } sweep;
};

static bool move_file(const struct dataset *d, const struct file *f, struct move move, struct parents *parents) {
  char staged[SCR_MAX_FILENAME], own[SCR_MAX_FILENAME];
  if (!own_path(f->key, own) || !staged_path(d, f, staged) || !parents_add(parents, own)) return false;
  if (S_ISDIR(f->mode)) return make_directory(f, own);
  if (move.moved == STAGED_FILES && !exists(staged)) return true;
  if (is_only_seeded(d, f) && exists(own)) return true; /* it may be open, as a log is */
  enum finding found = move.careful ? examine_bytes(d, f) : MISSING;
  /* The program has asked to replace a file, but not the user's link to one. */
  if (!S_ISLNK(f->mode) && readlink(own, (char[1]){0}, 1) > 0) found = FOREIGN;
  if (found == UNREADABLE || (!(found & (MISSING | SAME | EARLIER)) && !set_aside(d, f->key))) return false;
  if (!dropin_move(staged, own)) return dropin_fail("move %s to %s: %m", staged, own);
  /* On Lustre a new name is durable only after a sync of the file itself. */
  return !S_ISREG(f->mode) || dropin_sync(own);
}

/* Removes what this job's datasets that were cut short have left in a .kedge-new, which other jobs may use too.
 * What was staged after the dataset in `own` stays, since it may be that of a run which has replaced this one. */
static void remove_leftovers(const char *own) {
  char path[SCR_MAX_FILENAME];
  struct stat since, info;
  *strrchr(strcpy(path, own), '/') = 0;
  DIR *dir = stat(own, &since) == 0 ? opendir(path) : NULL;
  for (struct dirent *e; dir && (e = readdir(dir));) {
    char left[PATH_MAX], *end;
    bool is_ours = strtoull(e->d_name, &end, 16) >> MARK_SHIFT == job_mark() && !*end;
    if (is_ours && snprintf(left, sizeof left, "%s/%s", path, e->d_name) < (int)sizeof left && lstat(left, &info) == 0 &&
        dropin_mtime_ns(&info) < dropin_mtime_ns(&since) && info.st_ino != since.st_ino)
      dropin_remove_tree(left);
  }
  if (dir) closedir(dir);
}

/* Collective. Only a dataset that was saved is known to have been staged by the job's latest run. */
static void remove_staging(const struct dataset *d, bool saved) {
  char dir[SCR_MAX_FILENAME], last[SCR_MAX_FILENAME] = "";
  FOR_EACH_FILE(f, d)
    if (saved && staging_dir(d, &f, 1, dir) && strcmp(dir, last)) remove_leftovers(strcpy(last, dir));
  MPI_Barrier(dropin.comm);
  dataset_discard_staged(d);
  MPI_Barrier(dropin.comm); /* before a rank stages the next dataset there */
}

static bool move_files(struct dataset *d, struct move move) {
  struct parents parents = {0};
  aside_begin();
  bool ok = move.sweep == NO_SWEEP || sweep_directories(d, move.sweep == SWEEP_ALL);
  FOR_EACH_FILE(f, d) ok = ok && move_file(d, &f, move, &parents);
  aside_end();
  return dropin_everywhere(parents_sync(&parents) && ok);
}

static bool list_writers(const struct dataset *d, enum choice choice, enum state state, struct list *list) {
  bool ok = true;
  FOR_EACH_FILE(f, d) {
    struct writer w = writer_for(d, &f, state);
    if (state == PLACING) w.bytes = -1;
    if (choice == EVERY_FILE || is_staged(d, &f)) ok = ok && list_add(list, &w, sizeof w);
  }
  return ok;
}

/* The table must be loaded, unless the move is neither careful nor sweeps. */
static bool place(struct dataset *d, struct move move) {
  struct list placing = {0}, placed = {0};
  bool ok = list_writers(d, move.moved, PLACING, &placing) && list_writers(d, move.entered, PLACED, &placed);
  ok = writers_note(&placing, ok) && move_files(d, move);
  if (!writers_note(&placed, ok)) return false;
  remove_staging(d, true);
  d->where = IN_PLACE;
  return d->placed = true;
}

static bool has_routed_directory(const struct dataset *d) {
  bool found = false;
  FOR_EACH_FILE(f, d) found = found || is_routed_directory(d, &f);
  return on_any_rank(found);
}

bool dataset_place(struct dataset *d, bool careful) {
  struct move move = {EVERY_FILE, EVERY_FILE, careful, has_routed_directory(d) ? SWEEP_ALL : NO_SWEEP};
  bool ok = (!(careful || move.sweep) || writers_load()) && place(d, move);
  writers_forget();
  return ok;
}

bool dataset_place_unsaved(struct dataset *d) {
  struct list written = {0};
  bool ok = list_writers(d, EVERY_FILE, OUTPUT, &written);
  FOR_EACH(struct writer, w, written) w->token = 0;
  if (!writers_note(&written, ok) || !move_files(d, (struct move){.moved = EVERY_FILE})) return false;
  remove_staging(d, false);
  d->where = IN_PLACE;
  return true;
}

/* A path outside the prefix is the same in a copy of the job, and the first job would take a write there for an edit. */
static bool may_write(const struct dataset *d, const struct file *f) {
  char own[SCR_MAX_FILENAME];
  if (is_below_prefix(f->key) || !is_of_another_job(d)) return true;
  return own_path(f->key, own) &&
         dropin_fail("%s belongs to the job in %s, of which this is a copy, since it is outside SCR_PREFIX; if that job is over, rename its directory",
                     own, d->home);
}

static bool is_at_hand(const struct dataset *d, const struct file *f) { return S_ISDIR(f->mode) || is_staged(d, f) || examine(d, f) & (SAME | EDIT); }

bool dataset_stage_from_aside(const struct dataset *d) {
  char kept[SCR_MAX_FILENAME], staged[SCR_MAX_FILENAME];
  bool whole = true, ok = true;
  FOR_EACH_FILE(f, d) whole = whole && (is_at_hand(d, &f) || find_aside(&f, kept));
  if (!dropin_everywhere(whole)) return true;
  FOR_EACH_FILE(f, d) ok = ok && (is_at_hand(d, &f) || may_write(d, &f));
  if (!dropin_everywhere(ok)) return false;
  FOR_EACH_FILE(f, d)
    if (ok && !is_at_hand(d, &f) && find_aside(&f, kept))
      ok = make_staged_path(d, &f, true, staged) && (dropin_move(kept, staged) || dropin_fail("move %s to %s: %m", kept, staged));
  return dropin_everywhere(ok);
}

bool dataset_finish_placing(struct dataset *d) {
  bool whole = true, begun = false, ok = true;
  FOR_EACH_FILE(f, d) {
    whole = whole && is_at_hand(d, &f);
    begun |= is_staged(d, &f) || writer_of(f.key).token == d->token;
  }
  if (!dropin_everywhere(whole) || !on_any_rank(begun)) return true;
  FOR_EACH_FILE(f, d) ok = ok && (!(is_staged(d, &f) || is_routed_directory(d, &f)) || may_write(d, &f));
  if (!dropin_everywhere(ok)) return false;
  return place(d, (struct move){STAGED_FILES, EVERY_FILE, true, has_routed_directory(d) ? SWEEP_ALL : NO_SWEEP});
}

bool dataset_note_placed(const struct dataset *d, bool precious) {
  struct list placed = {0};
  bool ok = list_writers(d, EVERY_FILE, PLACED, &placed);
  FOR_EACH(struct writer, w, placed)
    if (precious) w->bytes = -1;
  return writers_note(&placed, ok);
}

static bool put_directory_back(const struct dataset *d, const struct file *f, bool at_end) {
  char own[SCR_MAX_FILENAME];
  if (!own_path(f->key, own) || !(at_end ? dropin_make_parents : dropin_make_private_parents)(own)) return false;
  if (mkdir(own, rights_at_first(d, f->mode) | 0700) == 0) return rights_grant(d, f->mode | 0700, own);
  return errno == EEXIST || dropin_fail("create %s: %m", own);
}

/* A file that is spread over the ranks stays empty. */
static bool begin_copy(const struct dataset *d, const struct file *f, bool at_end) {
  char held[PATH_MAX], staged[SCR_MAX_FILENAME];
  if (S_ISDIR(f->mode)) return put_directory_back(d, f, at_end);
  if (!make_staged_path(d, f, !at_end, staged)) return false;
  if (S_ISREG(f->mode) && !is_spread(d, f))
    return dropin_ok(kedge_read_path(dropin.kedge, f->key, held, sizeof held)) && dropin_copy(held, staged, rights_at_first(d, f->mode));
  bool made = S_ISLNK(f->mode) ? read_held_link(f, held) && symlink(held, staged) == 0 : mknod(staged, (f->mode & S_IFMT) | rights_at_first(d, f->mode), 0) == 0;
  return made || dropin_fail("create %s: %m", staged);
}

/* Where the checkpoint does not say whom a mode speaks of, the user's own file that is being replaced may. */
static bool grant(const struct dataset *d, const struct file *f, const char *staged) {
  char own[SCR_MAX_FILENAME];
  struct stat old;
  bool stands_in = d->rights == ANY_GROUP && own_path(f->key, own) && lstat(own, &old) == 0 && S_ISREG(f->mode) && old.st_mode == f->mode && old.st_uid == geteuid();
  return stands_in ? dropin_copy_rights(own, staged) : rights_grant(d, f->mode, staged) && own_path(f->key, own) && dropin_inherit_rights(own, staged, d->rights == AS_IF_NEW);
}

static bool finish_copy(const struct dataset *d, const struct file *f) {
  char staged[SCR_MAX_FILENAME];
  return staged_path(d, f, staged) && (S_ISLNK(f->mode) || grant(d, f, staged)) && dropin_set_mtime(staged, f->mtime_ns) &&
         (!S_ISREG(f->mode) || dropin_sync(staged));
}

/* Collective: takes the hashes of the copies that this rank has begun. */
static bool finish_copies(const struct dataset *d, struct list *mine, bool ok) {
  struct list begun = {0};
  ok = list_share_hashes(mine, ok, &begun) && dropin_everywhere(spread_fill(d, &begun));
  FOR_EACH_FILE(f, d) ok = ok && (S_ISDIR(f.mode) || !list_find(&begun, hash_of(f.key), sizeof(uint64_t)) || finish_copy(d, &f));
  list_clear(&begun);
  return dropin_everywhere(ok);
}

static bool has_result(const struct dataset *d) {
  bool found = false;
  FOR_EACH_FILE(f, d) found = found || (writer_of(f.key).state == OUTPUT && examine(d, &f) == RESULT);
  return on_any_rank(found);
}

bool dataset_publish(struct dataset *d, bool at_end) {
  if (!d->held || d->where == IN_PLACE) return true;
  if (!writers_load() || !spread_compare(d)) return false;
  struct list begun = {0};
  dataset_discard_staged(d);
  MPI_Barrier(dropin.comm); /* it removes directories that other ranks are about to use */
  bool sparing = at_end && has_result(d), ok = true, changes = false;
  if (sparing) dropin_tell("a later output has written paths of %s, and its files stay there", d->name);
  FOR_EACH_FILE(f, d) {
    enum finding found = examine_bytes(d, &f);
    /* The output may have written more than it routed. */
    bool stays = found & (SAME | EDIT) || (sparing && (!(found & (MISSING | EARLIER)) || routed_directory_above(d, f.key)));
    ok = ok && found != UNREADABLE && (stays || (may_write(d, &f) && begin_copy(d, &f, at_end) && list_add(&begun, &(uint64_t){hash_of(f.key)}, sizeof(uint64_t))));
    changes |= !stays || writer_of(f.key).state == PLACING;
  }
  /* The copies take long, and a newer launch may have replaced this one meanwhile. One that does so later deletes them. */
  if (!finish_copies(d, &begun, ok) || !dropin_everywhere(dropin_probe(NULL) >= 0)) return dataset_discard_staged(d), false;
  struct move move = {STAGED_FILES, sparing ? STAGED_FILES : EVERY_FILE, true, NO_SWEEP};
  if (!sparing && has_routed_directory(d)) move.sweep = on_any_rank(changes) ? SWEEP_ALL : SWEEP_KNOWN;
  return place(d, move);
}

static void discard_slot(const struct dataset *d, const struct file *f) {
  char dir[SCR_MAX_FILENAME];
  if (staging_dir(d, f, 0, dir)) dropin_remove_tree(dir);
  seed_discard(d, f);
  for (int up = 1; up <= 2 && staging_dir(d, f, up, dir) && rmdir(dir) == 0;) up++;
}

void dataset_discard_staged(const struct dataset *d) {
  FOR_EACH_FILE(f, d) discard_slot(d, &f);
  FOR_EACH_STRING(key, d->keys) {
    struct file routed = routed_file(key);
    discard_slot(d, &routed);
  }
}

bool dataset_unlink(const struct dataset *d) {
  char path[SCR_MAX_FILENAME];
  struct stat info;
  FOR_EACH_FILE(f, d) {
    if (!own_path(f.key, path)) return false;
    /* A later dataset's file may have the same size and time, as after cp -p. */
    struct writer w = writer_of(f.key);
    bool is_later = w.path && w.number != d->number && w.bytes == f.bytes && w.mtime_ns == f.mtime_ns;
    if (S_ISDIR(f.mode) || is_later || !((lstat(path, &info) == 0 && has_stamp(f.bytes, f.mtime_ns, &info)) || find_aside(&f, path))) continue;
    if (unlink(path) != 0) return dropin_fail("delete %s: %m", path);
    do *strrchr(path, '/') = 0;
    while (is_below_prefix(f.key) && strlen(path) > strlen(prefix()) && rmdir(path) == 0);
  }
  return true;
}
