/* The I/O thread's other tasks for a rank's outputs, from naming one to leaving them all. The handle waits for each. */
#include "private.h"

static int run_task(struct survey *s, void (*task)(void *), int64_t deadline) {
  s->code = KEDGE_OK;
  kdg_assign(s->io_thread, task, s);
  return kdg_await_idle(s->io_thread, deadline) ? s->code : KEDGE_ETIMEOUT;
}

/* Two spellings of one name share a run file. */
static int find_run_file(struct survey *s) {
  int code = kdg_new_run_file(s->name, s->run, (int)s->stint.rank, &s->run_file, s->error);
  if (code) return code;
  struct item *item = kdg_add(&s->run_files, s->run_file->file);
  if (!item || item->text) free(s->run_file);
  if (!item) return kdg_output_error(s->error, "remember", s->name);
  if (item->text) s->run_file = (struct run_file *)item->text;
  else item->text = (char *)s->run_file;
  return KEDGE_OK;
}

/* Refuses now what a checkpoint would. */
static int check_place(const struct run_file *b, char *why) {
  struct stat info;
  bool found = !b->t.joined && !lstat(b->place, &info);
  if (found && S_ISDIR(info.st_mode)) kdg_look_surely(b->place, &found, &info);
  return found && kdg_mark_output(b->name, WHOLE_OUTPUT, &(struct mark){0}, why) == KEDGE_EINVAL ? KEDGE_EINVAL : KEDGE_OK;
}

static void admit_task(void *survey) {
  struct survey *s = survey;
  if ((s->code = find_run_file(s)) || (s->code = check_place(s->run_file, s->error))) return;
  struct run_file *b = s->run_file;
  bool contested = s->several && s->finished && !b->t.joined;
  if (contested && (s->code = kdg_await_guards(b, s->stint.course, s->error))) return;
  if (contested && (s->code = kdg_latch_run_file(b, s->error))) return;
  bool joined = !(s->code = kdg_join_run_file(b, s->error));
  if (joined && s->finished && !b->t.live) b->stamp = s->stamp, s->code = kdg_resume_run_file(b, kdg_finished_mark(s->finished, b->name), s->stint, s->error);
  if (contested) kdg_unlatch_run_file(b);
  if (!joined) return;
  if (!s->code) b->left = false, b->dropped_in = 0;
  const struct item *earlier = b->t.live ? NULL : kdg_find(&s->files, b->file);
  if (earlier && !b->t.filled) followed(earlier)->mark = (struct mark){0}; /* its directory may have been deleted */
  if (!s->code && !kdg_list_file(s, b->file)) s->code = kdg_output_error(s->error, "remember", b->name);
  if (!s->code) kdg_hold_file(s, followed(kdg_find(&s->files, b->file)));
}

int kdg_admit_output(struct survey *s, const char *name, const char *run, struct stint now, const struct finishes *finished) {
  s->name = name, s->run = run, s->stint = now, s->finished = finished;
  return run_task(s, admit_task, NEVER);
}

static void restore_task(void *survey) {
  struct survey *s = survey;
  struct followed *f = followed(kdg_find(&s->files, s->run_file->file));
  kdg_close(&f->fd);
  *f = (struct followed){.run_file = s->run_file, .listed = true, .fd = -1, .former_fd = -1, .unsynced = true, .unnamed = true};
  s->code = kdg_fill_run_file(s->run_file, s->mark, s->error);
  kdg_hold_file(s, f);
  /* The sums go on from the mark's, if the next survey finds the file to begin so. Another rank may still be filling it. */
  struct stat info;
  f->assumed = !s->run_file->t.keeper;
  if (!s->code && !stat(s->run_file->file, &info) && (f->assumed || info.st_size == s->mark.bytes)) f->mark = s->mark, f->mark.inode = info.st_ino;
}

int kdg_restore_output(struct survey *s, struct run_file *b, struct mark mark) {
  s->run_file = b, s->mark = mark;
  return run_task(s, restore_task, NEVER);
}

static void advance_task(void *survey) {
  struct survey *s = survey;
  s->unsettled = false;
  for (size_t i = 0; !s->code && i < s->files.count; i++) s->code = kdg_advance_run_file(s, followed(&s->files.at[i])->run_file, s->error);
}

int kdg_advance_run_files(struct survey *s, int64_t deadline) { return run_task(s, advance_task, deadline); }

static void restart_task(void *survey) {
  struct survey *s = survey;
  FOR_ITEMS(item, &s->files)
    if (!s->code && followed(item)->run_file->fed && followed(item)->run_file->t.live) s->code = kdg_restart_feed(followed(item)->run_file, s->error);
}

int kdg_restart_run_files(struct survey *s) { return run_task(s, restart_task, NEVER); }

static void match_task(void *survey) {
  struct survey *s = survey;
  FOR_ITEMS(item, &s->files)
    if (!s->code) s->code = kdg_match_feed(followed(item)->run_file, s->error);
}

int kdg_match_run_files(struct survey *s) { return run_task(s, match_task, NEVER); }

static void unfill_task(void *survey) {
  const struct survey *s = survey;
  FOR_ITEMS(item, &s->files) {
    kdg_unfill_run_file(followed(item)->run_file);
    if (!followed(item)->run_file->t.live && !followed(item)->run_file->t.filled) followed(item)->mark = (struct mark){0};
  }
}

void kdg_unfill_run_files(struct survey *s, int64_t deadline) { run_task(s, unfill_task, deadline); }

/* `kedge run` finds out for itself whatever stops this last feed. */
static void leave_task(void *survey) {
  struct survey *s = survey;
  FOR_ITEMS(item, &s->run_files) {
    char why[KEDGE_ERROR_BYTES];
    struct run_file *b = (struct run_file *)item->text;
    b->open = false;
    if (b->fed && b->t.settled && !kdg_feed_ends(b, 0, why)) kdg_feed_rest(b);
    kdg_drop_sign(&b->feed);
    if (kdg_leave_run_file(b, s->error)) s->code = KEDGE_ESYSTEM;
  }
  kdg_delete_spent_spares(s);
}

int kdg_leave_run_files(struct survey *s, int64_t deadline) { return run_task(s, leave_task, deadline); }

struct survey *kdg_new_survey(void) {
  struct survey *s = calloc(1, sizeof *s);
  if (s && !(s->io_thread = kdg_new_io_thread())) return free(s), NULL;
  return s;
}

static void free_survey(void *survey) {
  struct survey *s = survey;
  for (size_t i = 0; i < s->files.count; i++) kdg_close(&followed(&s->files.at[i])->fd);
  leave_task(s);
  kdg_free_items(&s->files);
  kdg_free_items(&s->run_files);
  free(s);
}

void kdg_end_survey(struct survey *s) { kdg_dismiss(s->io_thread, free_survey, s); }

static void relieve_task(void *survey) {
  struct survey *s = survey;
  s->code = KEDGE_OK;
  FOR_ITEMS(item, &s->files)
    if (followed(item)->listed && !followed(item)->run_file->fed && kdg_leave_run_file(followed(item)->run_file, s->error)) s->code = KEDGE_ESYSTEM;
}

static void end_survey_task(void *survey) { kdg_end_survey(survey); }

int kdg_end_stuck_survey(struct survey *s, int64_t deadline, char *text) {
  struct io_thread *relief = kdg_new_io_thread();
  if (!relief) return kdg_end_survey(s), kdg_say(text, KEDGE_ESYSTEM, "cannot start a thread to put the outputs in place");
  kdg_assign(relief, relieve_task, s);
  int code = kdg_await_idle(relief, deadline) ? s->code : KEDGE_ETIMEOUT;
  if (code == KEDGE_ESYSTEM) strcpy(text, s->error);
  kdg_dismiss(relief, end_survey_task, s);
  return code;
}
