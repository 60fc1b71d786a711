/* Keeps appended output in step with a restore. Each output has a region of the same name, which holds its mark. */
#include "internal.h"
#include "rewind.h"

#include <poll.h>
#include <sys/eventfd.h>

/* An item's text, so that it is freed with the item. */
struct output {
  struct mark mark;
  bool rewritten; /* when it last changed */
  char path[]; /* absolute, since the program may change its directory */
};

/* One call's look at the outputs. A thread of its own takes it, since a file system can hold up any system call for ever. */
struct survey {
  atomic_int owners; /* the thread, and the handle */
  int done;          /* an eventfd, which is readable once the marks are set */
  int code;
  char error[KEDGE_ERROR_BYTES];
  size_t count;
  struct surveyed {
    char *path; /* NULL if the output has been withdrawn */
    struct mark before, now;
    bool rewritten;
  } at[];
};

/* Release 0.2.0 saved a length alone. */
static int protect_mark(kedge_t *k, const struct item *item, bool length_only) {
  int code = kedge_protect_same(k, item->name, item->text, "i8", !length_only, (int64_t[]){sizeof(struct mark) / sizeof(int64_t)}, KEDGE_ORDER_C);
  char description[MAX_DESCRIPTION];
  if (!code) snprintf(description, sizeof description, "%soutput=1\n", kdg_find(&k->regions, item->name)->text);
  return code ? code : kedge_describe(k, item->name, description);
}

int kedge_protect_output(kedge_t *k, const char *path) {
  char directory[PATH_MAX] = "";
  int code = kdg_usable(k);
  if (code) return code;
  if (!kdg_is_name(path, MAX_NAME))
    return kdg_refuse(k, path, kdg_fail(k, KEDGE_EINVAL, "an output's path must be 1 to %d bytes of UTF-8; give a relative one", MAX_NAME));
  if (*path != '/' && !getcwd(directory, sizeof directory)) return kdg_refuse(k, path, kdg_fail_errno(k, "find the current directory"));
  struct item *item = kdg_add(&k->outputs, path);
  if (item && !item->text && (item->text = calloc(1, sizeof(struct output) + strlen(directory) + strlen(path) + 2)))
    sprintf(((struct output *)item->text)->path, "%s%s%s", directory, *directory ? "/" : "", path);
  if (!item || !item->text) return kdg_refuse(k, path, kdg_fail_errno(k, "remember the output"));
  char why[KEDGE_ERROR_BYTES];
  if (kdg_mark_output(((struct output *)item->text)->path, WHOLE_OUTPUT, &(struct mark){0}, why) == KEDGE_EINVAL)
    return kdg_refuse(k, path, kdg_fail(k, KEDGE_EINVAL, "%s", why));
  return protect_mark(k, item, false);
}

/* NULL once the name has been unprotected, or given to other memory. */
static struct output *protected_output(const kedge_t *k, size_t index) {
  const struct item *item = &k->outputs.at[index], *region = kdg_find(&k->regions, item->name);
  return region && item->text && region->address == (uintptr_t)item->text ? (struct output *)item->text : NULL;
}

void kdg_leave_survey(struct survey **survey) {
  struct survey *s = *survey;
  *survey = NULL;
  if (!s || --s->owners) return;
  for (size_t i = 0; i < s->count; i++) free(s->at[i].path);
  kdg_close(&s->done);
  free(s);
}

/* A format that rewrites itself is refused now, and not by the restore that needs it. Once is
 * not enough to tell: a log that is rotated may be emptied, or get the inode of the one before. */
static int survey_output(struct surveyed *o, char *why) {
  struct mark again;
  int code = kdg_mark_output(o->path, WHOLE_OUTPUT, &o->now, why);
  if (code || (o->now.sum == o->before.sum && o->now.bytes == o->before.bytes)) return code;
  bool before = o->rewritten;
  o->rewritten = false;
  if (!o->before.sum || o->now.inode != o->before.inode || o->now.bytes < o->before.bytes) return KEDGE_OK;
  if ((code = kdg_mark_output(o->path, o->before.bytes, &again, why)) || again.sum == o->before.sum) return code;
  o->rewritten = true;
  if (!before) return KEDGE_OK;
  snprintf(why, KEDGE_ERROR_BYTES, "the output \"%s\" is rewritten between checkpoints, so no cut could bring it back; "
           "only append to it, or do not give it as an output", o->path);
  return KEDGE_EINVAL;
}

static void *take_survey(void *survey) {
  struct survey *s = survey;
  char why[KEDGE_ERROR_BYTES];
  for (struct surveyed *o = s->at; o < s->at + s->count; o++) {
    int code = o->path ? survey_output(o, why) : KEDGE_OK;
    if (code && !s->code) s->code = code, strcpy(s->error, why);
  }
  eventfd_write(s->done, 1);
  /* What the checkpoint counts must not die with this node's page cache. A restore notices if the sync lost the race. */
  for (const struct surveyed *o = s->at; o < s->at + s->count; o++) {
    int fd = o->now.bytes > 0 && memcmp(&o->now, &o->before, sizeof o->now) ? open(o->path, O_RDONLY | O_CLOEXEC | O_NONBLOCK) : -1;
    if (fd >= 0) fdatasync(fd), close(fd);
  }
  kdg_leave_survey(&s);
  return NULL;
}

static int start_survey(kedge_t *k) {
  struct survey *s = k->survey = calloc(1, sizeof *s + k->outputs.count * sizeof *s->at);
  if (!s) return kdg_fail_errno(k, "look at the outputs");
  s->owners = 2;
  s->count = k->outputs.count;
  int failure = (s->done = eventfd(0, EFD_CLOEXEC)) < 0 ? errno : 0;
  for (size_t i = 0; !failure && i < s->count; i++) {
    const struct output *o = protected_output(k, i);
    if (o) s->at[i] = (struct surveyed){.path = strdup(o->path), .before = o->mark, .rewritten = o->rewritten};
    if (o && !s->at[i].path) failure = errno;
  }
  pthread_t thread;
  kdg_lock(k); /* the thread inherits the blocked signals */
  if (!failure) failure = pthread_create(&thread, NULL, take_survey, s);
  kdg_unlock(k);
  if (!failure) return pthread_detach(thread), KEDGE_OK;
  s->owners = 1;
  kdg_leave_survey(&k->survey);
  return errno = failure, kdg_fail_errno(k, "look at the outputs");
}

static bool await_survey(const struct survey *s, int64_t deadline) {
  for (;;) {
    int64_t left = deadline - kdg_now();
    struct timespec nap = {0, left > 0 ? (long)kdg_min((uint64_t)left, SECOND / 2) : 0};
    if (ppoll(&(struct pollfd){s->done, POLLIN, 0}, 1, &nap, NULL) > 0) return true;
    if (left <= 0) return false;
  }
}

int kdg_mark_outputs(kedge_t *k, int64_t deadline, bool required) {
  bool any = false;
  for (size_t i = 0; !any && i < k->outputs.count; i++) any = protected_output(k, i);
  if (!any) return KEDGE_OK;
  /* While an earlier call's thread is stuck, a new one would be too. */
  bool answers = !k->survey || await_survey(k->survey, required ? deadline : 0);
  if (answers) kdg_leave_survey(&k->survey);
  int code = answers ? start_survey(k) : KEDGE_OK;
  if (code) return code;
  if (!answers || !await_survey(k->survey, deadline))
    return kdg_fail(k, required ? KEDGE_ETIMEOUT : KEDGE_SKIPPED, "the file system of rank %d's outputs did not answer within %s; check it, or raise that",
                    k->rank, required ? "KEDGE_REQUIRED_TIMEOUT" : "KEDGE_MAX_STALL");
  for (size_t i = 0; i < k->outputs.count; i++) {
    struct output *o = protected_output(k, i);
    if (o) o->mark = k->survey->at[i].now, o->rewritten = k->survey->at[i].rewritten;
  }
  if (k->survey->code) code = kdg_fail(k, k->survey->code, "%s", k->survey->error);
  kdg_leave_survey(&k->survey);
  return code;
}

int kdg_fit_outputs(kedge_t *k, bool to_saved) {
  int code = KEDGE_OK;
  for (size_t i = 0; !code && i < k->outputs.count; i++) {
    const struct item *item = &k->outputs.at[i], *saved = kdg_find(&k->saved_items, item->name);
    struct output *o = protected_output(k, i);
    if (!o || !saved || saved->bytes != sizeof o->mark.bytes) continue;
    o->mark.sum = o->mark.inode = 0;
    code = protect_mark(k, item, to_saved);
  }
  return code;
}

int kdg_rewind_outputs(kedge_t *k) {
  char text[KEDGE_ERROR_BYTES];
  int code = KEDGE_OK;
  for (size_t i = 0; !code && i < k->outputs.count; i++) {
    struct output *o = protected_output(k, i);
    if (o) code = kdg_rewind_output(o->path, o->mark, text);
    if (o) o->mark = (struct mark){0}; /* the file may be begun anew */
  }
  return code ? kdg_fail(k, code, "%s", text) : KEDGE_OK;
}
