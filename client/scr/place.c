/* A dataset's files at their own paths. They get there by rename, once all are whole and the
 * checkpoint is saved, so a crash leaves either the old files or a move that a restart can finish. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

#include "dataset.h"

static const int64_t SECOND_NS = 1000000000;

static bool exists(const char *path) { return faccessat(AT_FDCWD, path, F_OK, AT_SYMLINK_NOFOLLOW) == 0; }

static bool is_staged(const struct dataset *d, const struct file *f) {
  char staged[SCR_MAX_FILENAME];
  return !S_ISDIR(f->mode) && staged_path(d, f, staged) && exists(staged);
}

/* Lustre keeps whole seconds. */
static bool has_stamp(const struct file *f, const struct stat *info) {
  int64_t mtime_ns = dropin_mtime_ns(info);
  return info->st_size == f->bytes && (mtime_ns == f->mtime_ns || mtime_ns == f->mtime_ns / SECOND_NS * SECOND_NS);
}

bool dataset_would_overwrite(const struct dataset *d) {
  char own[SCR_MAX_FILENAME];
  bool taken = false;
  FOR_EACH_FILE(f, d) taken = taken || (own_path(f.key, own) && exists(own) && is_staged(d, &f));
  return !dropin_everywhere(!taken);
}

static bool make_directory(const struct file *f, const char *own) {
  return dropin_make_parents(own) && (mkdir(own, (f->mode & 07777) | 0700) == 0 || errno == EEXIST || dropin_fail("create %s: %m", own));
}

static bool move_file(const struct dataset *d, const struct file *f, struct parents *parents) {
  char staged[SCR_MAX_FILENAME], own[SCR_MAX_FILENAME];
  if (!own_path(f->key, own) || !staged_path(d, f, staged) || !parents_add(parents, own)) return false;
  if (S_ISDIR(f->mode)) return make_directory(f, own);
  if (!exists(staged)) return true;
  if (rename(staged, own) != 0) return dropin_fail("move %s to %s: %m", staged, own);
  /* On Lustre a new name is durable only after a sync of the file itself. */
  return !S_ISREG(f->mode) || dropin_sync(own);
}

/* Collective. Files of checkpoints that were cut short go too. */
static void remove_staging(const struct dataset *d) {
  char dir[SCR_MAX_FILENAME], last[SCR_MAX_FILENAME] = "";
  dataset_discard_staged(d);
  MPI_Barrier(dropin.comm);
  FOR_EACH_FILE(f, d)
    if (staging_dir(d, &f, 2, dir) && strcmp(dir, last)) dropin_remove_tree(strcpy(last, dir));
  MPI_Barrier(dropin.comm); /* before a rank stages the next dataset there */
}

bool dataset_place(struct dataset *d, bool is_checkpoint) {
  bool overwrites = dataset_would_overwrite(d), ok = true;
  if ((is_checkpoint || overwrites) && !placed_note(d->token, PLACING, overwrites)) return false;
  struct parents parents = {0};
  FOR_EACH_FILE(f, d) ok = ok && move_file(d, &f, &parents);
  if (!dropin_everywhere(parents_sync(&parents) && ok) || (is_checkpoint && !placed_note(d->token, PLACED, false))) return false;
  remove_staging(d);
  d->where = IN_PLACE;
  return d->placed = true;
}

static bool stage_copy(const struct dataset *d, const struct file *f) {
  char held[PATH_MAX], staged[SCR_MAX_FILENAME], own[SCR_MAX_FILENAME];
  if (!own_path(f->key, own) || !staged_path(d, f, staged)) return false;
  if (S_ISDIR(f->mode)) return make_directory(f, own);
  if (d->placed && exists(own)) return true;
  struct timespec written = {f->mtime_ns / SECOND_NS, f->mtime_ns ? f->mtime_ns % SECOND_NS : UTIME_OMIT};
  return dropin_ok(kedge_read_path(dropin.kedge, f->key, held, sizeof held)) && dropin_make_parents(staged) &&
         dropin_copy(held, staged, f->mode) &&
         (utimensat(AT_FDCWD, staged, (struct timespec[]){{0, UTIME_OMIT}, written}, 0) == 0 || dropin_fail("stamp %s: %m", staged)) &&
         dropin_sync(staged);
}

bool dataset_publish(struct dataset *d) {
  if (!d->held || d->where == IN_PLACE) return true;
  bool ok = true;
  FOR_EACH_FILE(f, d) ok = ok && stage_copy(d, &f);
  if (dropin_everywhere(ok)) return dataset_place(d, true);
  dataset_discard_staged(d);
  return false;
}

/* What is at the own paths of this rank's files. */
struct survey {
  bool missing;
  char changed[SCR_MAX_FILENAME]; /* the first that differs */
};

static struct survey survey(const struct dataset *d) {
  struct survey found = {0};
  char own[SCR_MAX_FILENAME], held[PATH_MAX];
  struct stat info;
  FOR_EACH_FILE(f, d) {
    if (!own_path(f.key, own) || lstat(own, &info) != 0) {
      found.missing = true;
    } else if (S_ISREG(f.mode) && !has_stamp(&f, &info) && !*found.changed) {
      /* A copy of the directory has the same bytes under other times. */
      bool same = d->held && info.st_size == f.bytes && kedge_read_path(dropin.kedge, f.key, held, sizeof held) == KEDGE_OK &&
                  dropin_same_bytes(held, own);
      if (!same) strcpy(found.changed, own);
    }
  }
  return found;
}

static bool finish_move(struct dataset *d, enum placement placement) {
  bool staged = false;
  FOR_EACH_FILE(f, d) staged = staged || is_staged(d, &f);
  if (placement != PLACING && dropin_everywhere(!staged)) return true;
  /* What is staged of a held dataset may be half of a copy. */
  return d->held ? dataset_publish(d) : dataset_place(d, true);
}

/* Collective. Returns whether any rank has a changed file, and gives rank 0 the name of one. */
static bool share_changed(char changed[SCR_MAX_FILENAME]) {
  int first = *changed ? dropin.rank : INT_MAX;
  MPI_Allreduce(MPI_IN_PLACE, &first, 1, MPI_INT, MPI_MIN, dropin.comm);
  if (first != INT_MAX) MPI_Bcast(changed, SCR_MAX_FILENAME, MPI_CHAR, first, dropin.comm);
  return first != INT_MAX;
}

bool dataset_inspect(struct dataset *d, enum condition *condition) {
  enum placement placement = NOT_PLACED;
  if (d->token && !placed_read(d->token, &placement)) return false;
  d->placed = placement == PLACED;
  if (!finish_move(d, placement)) return false;
  *condition = ABSENT;
  /* Other checkpoints may have had the same paths, so they say nothing of this one. */
  if (d->held && d->token && !d->placed) return true;

  struct survey found = survey(d);
  if (!share_changed(found.changed)) {
    if (dropin_everywhere(!found.missing)) *condition = INTACT, d->placed = true;
  } else if (d->placed) {
    *condition = EDITED;
    dropin_tell("%s has changed since %s was saved, so the restart reads the files at their own paths", found.changed, d->name);
  } else if (d->held) {
    dropin_tell("%s differs from the saved %s; the restart reads Kedge's copy", found.changed, d->name);
  } else {
    *condition = OVERWRITTEN;
    dropin_tell("%s no longer belongs to %s, and Kedge has no copy of it", found.changed, d->name);
  }
  return true;
}

static void discard_slot(const struct dataset *d, const struct file *f) {
  char dir[SCR_MAX_FILENAME];
  if (staging_dir(d, f, 0, dir)) dropin_remove_tree(dir);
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
    if (S_ISDIR(f.mode) || lstat(path, &info) != 0 || !has_stamp(&f, &info)) continue;
    if (unlink(path) != 0) return dropin_fail("delete %s: %m", path);
    do *strrchr(path, '/') = 0;
    while (*f.key == 'p' && strlen(path) > strlen(prefix()) && rmdir(path) == 0);
  }
  return true;
}
