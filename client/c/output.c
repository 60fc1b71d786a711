/* Keeps appended output in step with a restore. Each output has a region of the same name, which holds its mark. */
#include "internal.h"
#include "claim.h"
#include "fence.h"
#include "survey.h"

#include <dirent.h>

/* An item's text, so that it is freed with the item. */
struct output {
  struct mark mark;
  bool renewed;
  struct lookout *lookout;
  char path[]; /* absolute, since the program may change its directory */
};

/* Release 0.2.0 saved a mark's first word, and 0.3.0 its first three. */
static int protect_mark(kedge_t *k, const char *name, struct output *o, uint64_t bytes) {
  int64_t words = (int64_t)(bytes / sizeof(int64_t));
  int code = kedge_protect_same(k, name, &o->mark, "i8", words > 1, &words, KEDGE_ORDER_C);
  char description[MAX_DESCRIPTION];
  if (!code) snprintf(description, sizeof description, "%soutput=1\n", kdg_find(&k->regions, name)->text);
  return code ? code : kedge_describe(k, name, description);
}

/* NULL once the name has been unprotected, or given to other memory. */
static struct output *protected_output(const kedge_t *k, const struct item *item) {
  const struct item *region = kdg_find(&k->regions, item->name);
  return region && item->text && region->address == (uintptr_t)item->text ? (struct output *)item->text : NULL;
}

/* Refuses now what a checkpoint would, unless that means waiting for a sync, and raises the fence. */
static int admit_output(kedge_t *k, struct output *o) {
  if (!k->survey && !(k->survey = kdg_new_survey())) return kdg_fail_errno(k, "start a thread");
  struct survey *s = k->survey;
  bool idle = kdg_await_idle(s->clerk, kdg_after(k->max_stall));
  if (idle && kdg_check_output(s, o->path) == KEDGE_EINVAL) return kdg_fail(k, KEDGE_EINVAL, "%s", s->error);
  if (!kdg_raise_fence(k, o->path, &o->lookout)) return kdg_fail_errno(k, "look at the directories above the output");
  if (!kdg_fence_has_gaps()) return KEDGE_OK;
  return kdg_fail(k, KEDGE_ESYSTEM, "cannot make a timer for each thread, to keep this rank from its outputs if its node is lost; raise `ulimit -i`");
}

/* Only for a run that the leader has accepted, since the ranks that it shuts out never go on. */
static int claim_outputs(kedge_t *k, const struct item *items, size_t count) {
  if (!kdg_strayed_launch()) return KEDGE_OK;
  struct items unconfirmed = {0};
  int code = KEDGE_OK;
  kdg_heed_fence();
  for (size_t i = 0; !code && i < count; i++) {
    const struct output *o = protected_output(k, &items[i]);
    if (o && !kdg_claim_place(o->path, kdg_earlier_launch(o->lookout), &unconfirmed))
      code = kdg_fail(k, KEDGE_ESYSTEM, "cannot write in the directories above the output \"%.200s\" (%s), to shut out the ranks of a lost node; "
                      "make room there, or mend its file system", o->path, strerror(errno));
  }
  if (!code) kdg_confirm_claims(&unconfirmed);
  kdg_free_items(&unconfirmed);
  return code;
}

int kdg_claim_outputs(kedge_t *k) { return claim_outputs(k, k->outputs.at, k->outputs.count); }

int kedge_protect_output(kedge_t *k, const char *path) {
  char directory[PATH_MAX] = "";
  int code = kdg_usable(k);
  if (code) return code;
  if (!kdg_is_name(path, MAX_NAME))
    return kdg_refuse(k, path, kdg_fail(k, KEDGE_EINVAL, "an output's path must be 1 to %d bytes of UTF-8; give a relative one", MAX_NAME));
  if (*path != '/' && !getcwd(directory, sizeof directory)) return kdg_refuse(k, path, kdg_fail_errno(k, "find the current directory"));
  struct item *item = kdg_add(&k->outputs, path);
  struct output *o = item ? calloc(1, sizeof *o + strlen(directory) + strlen(path) + 2) : NULL;
  if (!o) return kdg_refuse(k, path, kdg_fail_errno(k, "remember the output"));
  sprintf(o->path, "%s%s%s", directory, *directory ? "/" : "", path);
  const struct output *before = protected_output(k, item);
  o->renewed = before && before->renewed && !strcmp(before->path, o->path);
  if ((code = admit_output(k, o))) kdg_refuse(k, path, code);
  if (!code) code = protect_mark(k, path, o, sizeof o->mark);
  const struct item *region = kdg_find(&k->regions, path);
  if (region && region->address == (uintptr_t)o) free(item->text), item->text = (char *)o;
  else free(o);
  /* No restore may follow, and the program is about to write. */
  if (!code && k->started && (code = claim_outputs(k, item, 1))) kdg_refuse(k, path, code);
  return code;
}

static size_t count_outputs(const kedge_t *k) {
  size_t count = 0;
  for (size_t i = 0; i < k->outputs.count; i++) count += protected_output(k, &k->outputs.at[i]) != NULL;
  return count;
}

static int no_answer(kedge_t *k, bool required) {
  return kdg_fail(k, required ? KEDGE_ETIMEOUT : KEDGE_SKIPPED, "the file system of rank %d's outputs did not answer within %s; check it, or raise that",
                  k->rank, required ? "KEDGE_REQUIRED_TIMEOUT" : "KEDGE_MAX_STALL");
}

static int list_outputs(kedge_t *k) {
  for (size_t i = 0; i < k->outputs.count; i++) {
    const struct output *o = protected_output(k, &k->outputs.at[i]);
    if (o && !kdg_list_file(k->survey, o->path)) return kdg_fail_errno(k, "look at the outputs");
  }
  return KEDGE_OK;
}

static void drop_needless_lookouts(const kedge_t *k) {
  for (size_t i = 0; i < k->outputs.count; i++) {
    const struct output *o = protected_output(k, &k->outputs.at[i]);
    if (o) kdg_keep_lookout(o->lookout);
  }
  kdg_drop_other_lookouts(k);
}

/* Sets *gate if the snapshot may be completed only once the outputs are synced. */
int kdg_mark_outputs(kedge_t *k, int64_t deadline, bool required, struct gate **gate) {
  struct survey *s = k->survey;
  if (!s) return KEDGE_OK;
  /* To withdraw the outputs is the way to save while their file system hangs. */
  bool any = count_outputs(k), idle = kdg_await_idle(s->clerk, any ? deadline : 0);
  drop_needless_lookouts(k);
  if (s->gate.spoilt) return kdg_fail(k, KEDGE_ESYSTEM, "%s", s->gate.why);
  if (!any && (!idle || !s->files.count)) return KEDGE_OK;
  if (!idle) return no_answer(k, required);
  kdg_unlist_files(s);
  int code = list_outputs(k);
  if (code) return code;
  s->gate.seq = k->calls;
  kdg_start_survey(s);
  if (any && !kdg_await_report(s->clerk, deadline)) return no_answer(k, required);
  for (size_t i = 0; i < k->outputs.count; i++) {
    struct output *o = protected_output(k, &k->outputs.at[i]);
    if (o) o->mark = kdg_surveyed_mark(s, o->path);
  }
  *gate = &s->gate;
  return any && s->code ? kdg_fail(k, s->code, "%s", s->error) : KEDGE_OK;
}

/* Whether a call can do without this rank's snapshot. A later skip does not show that, since an earlier call may yet be saved. */
static bool is_moot(kedge_t *k, uint64_t seq) {
  kdg_read_status(k);
  return k->saved_seq > seq || k->skipped_seq == seq || (k->status_page && k->status_page->settled_seq >= seq);
}

/* Lets the outputs of a snapshot that can still be of use be synced, or else voids it. */
void kdg_settle_outputs(kedge_t *k) {
  struct survey *s = k->survey;
  if (!s || s->gate.state != HANDED_OVER) return;
  int64_t deadline = kdg_after(k->required_timeout);
  while (s->gate.state == HANDED_OVER && kdg_now() < deadline && !is_moot(k, s->gate.seq)) kdg_await_idle(s->clerk, kdg_after(SECOND / 20));
  if (kdg_shut_gate(&s->gate) && s->gate.seq == k->calls && k->skipped_seq < k->calls) k->voided = NOT_SYNCED;
  if (s->gate.state == SYNCED) kdg_await_idle(s->clerk, deadline); /* the clerk may be about to mark the snapshot complete */
}

void kdg_leave_outputs(kedge_t *k) {
  if (k->survey) kdg_leave_fence(k), kdg_end_survey(k->survey, kdg_after(k->max_stall));
  k->survey = NULL;
}

int kdg_fit_outputs(kedge_t *k, bool to_saved) {
  int code = KEDGE_OK;
  for (size_t i = 0; !code && i < k->outputs.count; i++) {
    const struct item *item = &k->outputs.at[i], *saved = kdg_find(&k->saved_items, item->name);
    struct output *o = protected_output(k, item);
    if (!o || !saved || (saved->bytes != offsetof(struct mark, sum) && saved->bytes != offsetof(struct mark, summed))) continue;
    memset((char *)&o->mark + saved->bytes, 0, sizeof o->mark - saved->bytes);
    code = protect_mark(k, item->name, o, to_saved ? saved->bytes : sizeof o->mark);
  }
  return code;
}

/* A program that keeps an output open through a restore would go on at its old end, and leave a hole or write over what was put back.
 * Each item has the file's length before the restore. */
static void seek_to_ends(const struct items *files) {
  DIR *fds = files->count ? opendir("/proc/self/fd") : NULL;
  for (const struct dirent *e; fds && (e = readdir(fds));) {
    char name[PATH_MAX] = "";
    struct stat info;
    int fd = atoi(e->d_name);
    const struct item *file = readlinkat(dirfd(fds), e->d_name, name, sizeof name - 1) > 0 ? kdg_find(files, name) : NULL;
    if (!file || fstat(fd, &info)) continue;
    int access = fcntl(fd, F_GETFL) & O_ACCMODE;
    off_t at = lseek(fd, 0, SEEK_CUR);
    if (access != O_RDONLY && (at > info.st_size || at == (off_t)file->bytes)) lseek(fd, 0, SEEK_END);
  }
  if (fds) closedir(fds);
}

static void list_lengths(const kedge_t *k, struct items *files) {
  char real[PATH_MAX];
  struct stat info;
  for (size_t i = 0; i < k->outputs.count; i++) {
    const struct output *o = protected_output(k, &k->outputs.at[i]);
    struct item *file = o && realpath(o->path, real) && !stat(real, &info) ? kdg_add(files, real) : NULL;
    if (file) file->bytes = (uint64_t)info.st_size;
  }
}

static int rewind_each(kedge_t *k, bool trial) {
  struct survey *s = k->survey;
  for (size_t i = 0; i < k->outputs.count; i++) {
    struct output *o = protected_output(k, &k->outputs.at[i]);
    if (!o) continue;
    if (!kdg_await_idle(s->clerk, kdg_after(k->required_timeout))) return no_answer(k, true);
    if (trial && kdg_try_restore(s, o->path, o->mark)) return kdg_fail(k, s->code, "%s", s->error);
    if (trial) continue;
    if (!kdg_list_file(s, o->path)) return kdg_fail_errno(k, "look at the outputs");
    if (kdg_restore_output(s, o->path, o->mark, o->renewed ? 0 : k->renew_outputs)) return kdg_fail(k, s->code, "%s", s->error);
    o->renewed = true;
  }
  return KEDGE_OK;
}

int kdg_rewind_outputs(kedge_t *k, bool trial) {
  struct items files = {0};
  int code = trial ? kdg_claim_outputs(k) : KEDGE_OK;
  if (!trial) list_lengths(k, &files);
  if (!code && !(code = rewind_each(k, trial))) seek_to_ends(&files);
  kdg_free_items(&files);
  return code;
}

/* The job has gone back to a time before any sync failed. */
void kdg_trust_outputs(kedge_t *k) {
  if (k->survey) k->survey->gate.spoilt = false;
}
