/* Marks a rank's outputs for a checkpoint call, and syncs what the marks count. The clerk does all of it. */
#include "internal.h"
#include "fence.h"
#include "survey.h"

#include <dirent.h>
#include <glob.h>
#include <sys/resource.h>

/* How much a call waits to have summed. The rest is summed after it, for the next call's marks. */
enum { SUMMED_IN_CALL = 1 << 20, SPARE_DESCRIPTORS = 96 };

/* An item's text. */
struct followed {
  bool listed, dropped; /* the handle wants it marked; or it did not, and the clerk has let go of it */
  struct mark reported; /* for the handle, since mark goes on being summed */
  struct mark mark;
  int fd; /* kept, since Linux tells of a failed write only those who had the file open */
  bool rewritten; /* when it last changed */
  bool restored;  /* since it was last marked, so it may have been begun anew */
  bool unsynced, unnamed; /* its bytes, and its entry in the directory, may not be on the disk */
  int former_fd;          /* the file that had the name before, until it is synced */
};

static struct followed *followed(const struct item *item) { return (struct followed *)item->text; }

/* A format that rewrites itself is refused now, and not by the restore that needs it. Once is
 * not enough to tell: a log that is rotated may be emptied, or get the inode of the one before. */
static int judge_change(const char *path, struct followed *f, struct mark before, char *why) {
  struct mark *now = &f->mark, again = *now;
  bool grown = before.sum && now->inode == before.inode && now->bytes >= before.bytes;
  int code = grown && now->bytes > before.bytes ? kdg_mark_file(path, f->fd, before.bytes, &again, why) : KEDGE_OK;
  bool appended = !code && grown && again.sum == before.sum, twice = f->rewritten;
  if (appended) now->summed = before.summed, now->chain = before.chain;
  if (appended && now->bytes == before.bytes) return KEDGE_OK;
  f->unsynced = true;
  f->rewritten = !code && grown && !appended && !f->restored;
  if (!twice || !f->rewritten) return code;
  snprintf(why, KEDGE_ERROR_BYTES, "the output \"%s\" is rewritten between checkpoints, so no cut could bring it back; "
           "only append to it, or do not give it as an output", path);
  return KEDGE_EINVAL;
}

/* More outputs than the limit allows are opened for each use. */
static void spare_descriptor(int *fd) {
  struct rlimit limit;
  if (!getrlimit(RLIMIT_NOFILE, &limit) && (rlim_t)*fd + SPARE_DESCRIPTORS > limit.rlim_cur) kdg_close(fd);
}

static bool is_same_file(int fd, const struct stat *info) {
  struct stat held;
  return !fstat(fd, &held) && held.st_dev == info->st_dev && held.st_ino == info->st_ino;
}

static int mark_file(const char *path, struct followed *f, int64_t *allowance, char *why) {
  struct mark before = f->mark, now;
  struct stat info;
  int fd, code = kdg_open_output(path, &fd, &info, why);
  if (!code) code = kdg_mark_file(path, fd, info.st_size, &now, why);
  if (code) return kdg_close(&fd), code;
  if (f->fd >= 0 && fd >= 0 && is_same_file(f->fd, &info)) kdg_close(&fd);
  else f->former_fd = f->fd, f->fd = fd, f->unnamed |= f->former_fd >= 0 || now.inode != before.inode;
  now.held = before.held, f->mark = now;
  code = judge_change(path, f, before, why);
  f->restored = false;
  *allowance -= kdg_sum_further(f->fd, &f->mark, *allowance);
  spare_descriptor(&f->fd);
  return code;
}

/* Lists the files that a process has open for writing. Even from the clerk, "self" has the program's descriptors. */
static void list_written(const char *process, struct items *written) {
  char path[PATH_MAX];
  snprintf(path, sizeof path, "/proc/%s/fd", process);
  DIR *fds = opendir(path);
  for (const struct dirent *e; fds && (e = readdir(fds));) {
    char name[PATH_MAX];
    struct stat link;
    ssize_t bytes = readlinkat(dirfd(fds), e->d_name, name, sizeof name - 1);
    if (bytes <= 0 || *name != '/' || fstatat(dirfd(fds), e->d_name, &link, AT_SYMLINK_NOFOLLOW) || !(link.st_mode & S_IWUSR)) continue;
    name[bytes] = 0;
    kdg_add(written, name);
  }
  if (fds) closedir(fds);
}

static void note_held(const struct items *files) {
  struct items written = {0};
  bool looked = false;
  for (const struct item *i = files->at; i < files->at + files->count; i++) {
    struct followed *f = followed(i);
    char real[PATH_MAX];
    if (!f->listed || f->mark.held || f->mark.bytes == NO_OUTPUT) continue;
    if (!looked) list_written("self", &written), looked = true;
    f->reported.held = f->mark.held = kdg_find(&written, i->name) || (realpath(i->name, real) && kdg_find(&written, real));
  }
  kdg_free_items(&written);
}

/* EINVAL is from a file system that has nothing to sync. */
static bool is_synced(int fd) { return fd < 0 || !fdatasync(fd) || errno == EINVAL; }

static bool sync_file(const char *path, struct followed *f) {
  /* What was written to a file before it was withdrawn or moved away is not written again after this checkpoint. */
  if (!f->listed) f->former_fd = f->fd, f->fd = -1, f->dropped = true;
  bool due = f->listed && f->mark.bytes > 0 && (f->unsynced || f->unnamed);
  if (due && f->fd < 0 && (f->fd = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK)) < 0 && errno != ENOENT) return false;
  if (due && (!is_synced(f->fd) || (f->unnamed && !kdg_sync_name(path) && errno != ENOENT))) return false;
  if (due) f->unsynced = f->unnamed = false;
  spare_descriptor(&f->fd);
  return is_synced(f->former_fd) || errno == ESTALE || errno == ENOENT; /* another node has deleted it */
}

static void sum_rest(const struct survey *s, const char *path, struct followed *f) {
  int fd = f->fd >= 0 ? f->fd : open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  while (fd >= 0 && kdg_sum_further(fd, &f->mark, SUMMED_IN_CALL) && !kdg_is_wanted(s->clerk)) continue;
  if (fd != f->fd) kdg_close(&fd);
}

static void take_survey(void *survey) {
  struct survey *s = survey;
  const struct item *first = s->files.at, *end = first + s->files.count;
  char why[KEDGE_ERROR_BYTES];
  int64_t allowance = SUMMED_IN_CALL;
  for (const struct item *i = first; i < end; i++) {
    int code = followed(i)->listed ? mark_file(i->name, followed(i), &allowance, why) : KEDGE_OK;
    if (code && !s->code) s->code = code, strcpy(s->error, why);
    followed(i)->reported = followed(i)->mark;
  }
  note_held(&s->files);
  kdg_report(s->clerk);
  for (const struct item *i = first; i < end; i++) {
    if (!sync_file(i->name, followed(i)) && !s->gate.spoilt) {
      snprintf(s->gate.why, sizeof s->gate.why, "cannot sync the output \"%.200s\" (%s), so what was written since the last checkpoint may be lost; "
               "mend its file system, and restore or run again", i->name, strerror(errno));
      s->gate.spoilt = true;
    }
    kdg_close(&followed(i)->former_fd);
  }
  kdg_open_gate(&s->gate);
  for (const struct item *i = first; i < end; i++)
    if (followed(i)->listed && followed(i)->mark.bytes - followed(i)->mark.summed >= SUMMED_BLOCK) sum_rest(s, i->name, followed(i));
}

void kdg_start_survey(struct survey *s) {
  s->code = KEDGE_OK, s->gate.state = SYNCING;
  kdg_assign(s->clerk, take_survey, s);
}

void kdg_unlist_files(struct survey *s) {
  for (size_t i = s->files.count; i--;) {
    struct followed *f = followed(&s->files.at[i]);
    f->listed = false;
    if (f->dropped) kdg_remove(&s->files, s->files.at[i].name);
  }
}

bool kdg_list_file(struct survey *s, const char *path) {
  struct item *item = kdg_add(&s->files, path);
  if (item && (!item->text || followed(item)->dropped)) {
    if (!item->text && !(item->text = malloc(sizeof(struct followed)))) return kdg_remove(&s->files, path), false;
    *followed(item) = (struct followed){.fd = -1, .former_fd = -1};
  }
  return item && (followed(item)->listed = true);
}

struct mark kdg_surveyed_mark(const struct survey *s, const char *path) { return followed(kdg_find(&s->files, path))->reported; }

static int run_task(struct survey *s, void (*task)(void *)) {
  kdg_assign(s->clerk, task, s);
  kdg_await_idle(s->clerk, NEVER);
  return s->code;
}

static void check_task(void *survey) {
  struct survey *s = survey;
  s->code = kdg_mark_output(s->path, WHOLE_OUTPUT, &s->mark, s->error);
}

int kdg_check_output(struct survey *s, const char *path) {
  s->path = path;
  return run_task(s, check_task);
}

static void trial_task(void *survey) {
  struct survey *s = survey;
  s->code = kdg_try_rewind(s->path, s->mark, s->error);
}

int kdg_try_restore(struct survey *s, const char *path, struct mark mark) {
  s->path = path, s->mark = mark;
  return run_task(s, trial_task);
}

static bool has_clerk(const char *process) {
  char pattern[PATH_MAX], name[32];
  snprintf(pattern, sizeof pattern, "/proc/%s/task/*/comm", process);
  glob_t threads = {0};
  bool found = false;
  glob(pattern, GLOB_NOSORT, NULL, &threads);
  for (size_t i = 0; !found && i < threads.gl_pathc; i++) {
    FILE *file = fopen(threads.gl_pathv[i], "re");
    found = file && fgets(name, sizeof name, file) && !strcmp(name, "kedge-clerk\n");
    if (file) fclose(file);
  }
  globfree(&threads);
  return found;
}

/* Whether a process of this machine that is no rank, such as a wrapper script, has the file open. It would never write to a copy. */
static bool has_other_writer(const char *path) {
  char real[PATH_MAX];
  bool found = false;
  DIR *all = realpath(path, real) ? opendir("/proc") : NULL;
  for (const struct dirent *e; all && !found && (e = readdir(all));) {
    struct items written = {0};
    if (atoi(e->d_name) > 0) list_written(e->d_name, &written);
    found = kdg_find(&written, real) && !has_clerk(e->d_name);
    kdg_free_items(&written);
  }
  if (all) closedir(all);
  return found;
}

static void restore_task(void *survey) {
  struct survey *s = survey;
  struct followed *f = followed(kdg_find(&s->files, s->path));
  kdg_heed_fence();
  kdg_close(&f->fd);
  *f = (struct followed){.listed = true, .fd = -1, .former_fd = -1, .restored = true, .unsynced = true, .unnamed = true};
  /* A file that the rank did not hold may be written by its script or launcher, which has it open already, and would never write to a copy. */
  s->code = s->renew && s->mark.held && !has_other_writer(s->path) ? kdg_renew_output(s->path, s->renew, s->error) : KEDGE_OK;
  if (!s->code) s->code = kdg_rewind_output(s->path, s->mark, s->error);
  if (s->code || kdg_mark_output(s->path, WHOLE_OUTPUT, &f->mark, s->error)) return;
  f->mark.held = s->mark.held;
  if (f->mark.bytes == s->mark.bytes && f->mark.sum == s->mark.sum) f->mark.summed = s->mark.summed, f->mark.chain = s->mark.chain;
}

int kdg_restore_output(struct survey *s, const char *path, struct mark mark, int64_t renew) {
  s->path = path, s->mark = mark, s->renew = renew;
  return run_task(s, restore_task);
}

struct survey *kdg_new_survey(void) {
  struct survey *s = calloc(1, sizeof *s);
  if (s && !(s->clerk = kdg_new_clerk())) return free(s), NULL;
  return s;
}

static void free_survey(void *survey) {
  struct survey *s = survey;
  for (size_t i = 0; i < s->files.count; i++) kdg_close(&followed(&s->files.at[i])->fd);
  kdg_free_items(&s->files);
  free(s);
}

void kdg_end_survey(struct survey *s, int64_t deadline) {
  kdg_await_idle(s->clerk, deadline);
  kdg_dismiss(s->clerk, free_survey, s);
}
