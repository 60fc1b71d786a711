/* The real library gives a program its output's own path, to add to. So a checkpoint that is an output too begins as a copy of what is there. */
#define _GNU_SOURCE
#include <errno.h>
#include <fts.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#include "own.h"

/* A name in the directory where a routed path is copied, beside the one where it is staged. */
static bool work_path(const struct dataset *d, const struct file *f, const char *name, char path[PATH_MAX]) {
  char dir[SCR_MAX_FILENAME];
  return staging_dir(d, f, 0, dir) && snprintf(path, PATH_MAX, "%s.seed/%s", dir, name) > 0;
}

static bool mark(const char *path) { return mkdir(path, 0700) == 0 || dropin_fail("create %s: %m", path); }

static bool mark_of(const struct dataset *d, const struct file *f, char path[PATH_MAX]) {
  char name[64];
  snprintf(name, sizeof name, "%" PRIx64 "-%" PRIx64 "-%" PRIx64, hash_of(f->key), f->bytes, f->mtime_ns);
  return work_path(d, f, name, path);
}

static bool copy_entry(const struct dataset *d, struct file f, const FTSENT *entry, const char *to) {
  char text[PATH_MAX] = "";
  f.bytes = entry->fts_statp->st_size, f.mtime_ns = dropin_mtime_ns(entry->fts_statp);
  if (entry->fts_info == FTS_SL) return (readlink(entry->fts_path, text, sizeof text - 1) > 0 && symlink(text, to) == 0) || dropin_fail("create %s: %m", to);
  if (entry->fts_info != FTS_D && entry->fts_info != FTS_F) return true;
  return dropin_copy_like(entry->fts_path, to, entry->fts_info == FTS_D) &&
         (entry->fts_info == FTS_D || entry->fts_level == 0 || (dropin_set_mtime(to, f.mtime_ns) && mark_of(d, &f, text) && mark(text)));
}

static bool copy_tree(const struct dataset *d, const struct file *routed, char *root, const char *copy) {
  FTS *walk = fts_open((char *[]){root, NULL}, FTS_PHYSICAL | FTS_NOCHDIR, NULL);
  bool ok = walk || dropin_fail("read %s: %m", root);
  for (FTSENT *entry; ok && (entry = fts_read(walk));) {
    char key[KEY_BYTES + PATH_MAX], to[2 * PATH_MAX];
    struct file f = *routed;
    snprintf(key, sizeof key, "%s%s", routed->key, entry->fts_path + strlen(root));
    snprintf(to, sizeof to, "%s%s", copy, entry->fts_path + strlen(root));
    f.key = key;
    if (entry->fts_errno) ok = dropin_fail("read %s: %s", entry->fts_path, strerror(entry->fts_errno));
    else if (entry->fts_level > 0 && is_kedges(entry->fts_path, entry->fts_statp->st_mode)) fts_set(walk, entry, FTS_SKIP);
    else ok = copy_entry(d, f, entry, to);
  }
  if (walk) fts_close(walk);
  return ok;
}

/* Of several ranks that route one path, the first copies it, and the others wait. */
bool seed(const struct dataset *d, const struct file *routed, const char *staged) {
  char own[SCR_MAX_FILENAME], root[PATH_MAX], work[PATH_MAX], copy[PATH_MAX], done[PATH_MAX];
  struct stat info;
  if (!own_path(routed->key, own)) return false;
  if (!realpath(own, root) || stat(root, &info) != 0) return errno == ENOENT || dropin_fail("look at %s: %m", own);
  if (!S_ISREG(info.st_mode) && (!S_ISDIR(info.st_mode) || !directories_inherit() || holds_job(root))) return true;
  if (!work_path(d, routed, "", work) || !work_path(d, routed, "copy", copy) || !work_path(d, routed, "done", done)) return false;
  if (mkdir(work, 0700) == 0) {
    /* The copy takes the link's place, and only the directory that it lay in may have kept others out. */
    bool exposed = S_ISREG(info.st_mode) && readlink(own, (char[1]){0}, 1) > 0;
    bool ok = copy_tree(d, routed, root, copy) && (!exposed || chmod(copy, 0600) == 0 || dropin_fail("set the mode of %s: %m", copy)) &&
              (rename(copy, staged) == 0 || dropin_fail("create %s: %m", staged)) && mark(done);
    if (!ok) dropin_remove_tree(work); /* which needs no room */
    return ok;
  } else if (errno != EEXIST) {
    return dropin_fail("create %s: %m", work);
  }
  while (access(done, F_OK) != 0) {
    if (access(work, F_OK) != 0) return dropin_fail("another rank could not copy %s", own);
    usleep(10000);
  }
  return true;
}

bool is_only_seeded(const struct dataset *d, const struct file *f) {
  char path[PATH_MAX];
  return d->seeded && S_ISREG(f->mode) && mark_of(d, f, path) && access(path, F_OK) == 0;
}

void seed_discard(const struct dataset *d, const struct file *f) {
  char work[PATH_MAX];
  if (d->seeded && work_path(d, f, "", work)) dropin_remove_tree(work);
}

/* One of the staged files that would go to a path. */
struct claim {
  uint64_t path, slot;
  uint64_t depth; /* of its routed path, or WRITTEN */
  int64_t base, mtime_ns;
};
#define WRITTEN UINT64_MAX

static bool is_seeded_link(const struct dataset *d, const struct file *f) {
  char staged[SCR_MAX_FILENAME], own[SCR_MAX_FILENAME], text[PATH_MAX] = "", old[PATH_MAX] = "";
  return S_ISLNK(f->mode) && staged_path(d, f, staged) && own_path(f->key, own) && readlink(staged, text, sizeof text - 1) > 0 &&
         readlink(own, old, sizeof old - 1) > 0 && !strcmp(text, old);
}

static struct claim claim_of(const struct dataset *d, const struct file *f) {
  return (struct claim){hash_of(f->key), f->slot, is_only_seeded(d, f) || is_seeded_link(d, f) ? (uint64_t)f->base : WRITTEN, f->base, f->mtime_ns};
}

static const struct claim *rival_of(const struct list *all, struct claim own) {
  const struct claim *first = (struct claim *)all->at, *end = (struct claim *)(all->at + all->bytes), *c = list_find(all, own.path, sizeof own);
  while (c > first && c[-1].path == own.path) c--;
  const struct claim *lowest = NULL;
  for (; c < end && c->path == own.path; c++)
    if (c->slot != own.slot && c->depth >= own.depth && (!lowest || c->slot < lowest->slot)) lowest = c;
  return lowest;
}

/* Ranks may each write the same file beside their routed paths, or one on each node's own disk. Equal ones get one time, since a restart goes by that. */
static bool agrees(const struct dataset *d, struct file *f, const struct claim *rival) {
  char own[SCR_MAX_FILENAME], other[SCR_MAX_FILENAME];
  if (!staged_path(d, f, own) || !staged_path(d, &(struct file){.key = f->key, .base = (int)rival->base, .slot = rival->slot}, other)) return false;
  if (!S_ISREG(f->mode) || rival->slot > f->slot || access(other, F_OK) != 0) return true;
  if (dropin_compare(own, other, 0) == SAME_BYTES) return dropin_set_mtime(own, f->mtime_ns = rival->mtime_ns);
  return dropin_fail("%s is reached through two routed paths of %s; write it only through the one that was routed for it", basename(f->key), d->name);
}

bool seed_drop_outdone(struct dataset *d) {
  char staged[SCR_MAX_FILENAME];
  struct list mine = {0}, all = {0};
  struct dataset kept = {0};
  bool ok = true, has_unrouted = false;
  FOR_EACH_FILE(f, d) has_unrouted |= f.slot != hash_of(f.key);
  if (!on_any_rank(has_unrouted)) return true;
  FOR_EACH_FILE(f, d) ok = ok && (S_ISDIR(f.mode) || list_add(&mine, (struct claim[]){claim_of(d, &f)}, sizeof(struct claim)));
  ok = dropin_everywhere(ok) && list_share(&mine, &all, true);
  list_sort(&all, sizeof(struct claim));
  const struct claim *next = (struct claim *)mine.at;
  FOR_EACH_FILE(f, d) {
    const struct claim *own = ok && !S_ISDIR(f.mode) ? next++ : NULL, *rival = own ? rival_of(&all, *own) : NULL;
    if (!rival) ok = ok && dataset_add_file(&kept, &f);
    else if (own->depth == WRITTEN) ok = agrees(d, &f, rival) && dataset_add_file(&kept, &f);
    else ok = staged_path(d, &f, staged) && (unlink(staged) == 0 || dropin_fail("delete %s: %m", staged));
  }
  struct strings listed = d->files;
  d->files = kept.files, kept.files = listed;
  dataset_clear(&kept), list_clear(&mine), list_clear(&all);
  return dropin_everywhere(ok);
}
