/* Keeps appended output in step with a restore. Each output has a region of the same name, which holds its mark. */
#include "private.h"

/* How long a call waits for the leader before it leaves an output's link to a later one. */
#define VOUCH_PATIENCE (5 * SECOND)

struct outputs *kdg_new_outputs(void) {
  struct outputs *o = calloc(1, sizeof *o);
  if (o && !getcwd(o->directory, sizeof o->directory)) *o->directory = 0;
  return o;
}

void kdg_free_outputs(struct outputs *o) {
  if (o) kdg_free_items(&o->list), free(o->finished.bytes);
  free(o);
}

int kdg_no_answer(kedge_t *k, bool required) {
  return kdg_fail(k, required ? KEDGE_ETIMEOUT : KEDGE_SKIPPED, "the file system of rank %d's outputs did not answer within %s; check it, or raise that",
                  k->rank, required ? "KEDGE_REQUIRED_TIMEOUT" : "KEDGE_MAX_STALL");
}

/* For a run that has its state. An output that the restored checkpoint holds still waits for a restore. */
void kdg_enliven_outputs(kedge_t *k) {
  for (size_t i = 0; i < k->outputs->list.count; i++) {
    const struct output *o = protected_output(k, &k->outputs->list.at[i]);
    if (o && !kdg_is_unfilled(k, k->outputs->list.at[i].name)) o->run_file->t.live = true;
  }
}

struct stamp kdg_stamp_of(kedge_t *k) {
  return (struct stamp){kdg_run_epoch(k), kdg_store_id(k), kdg_max((uint64_t)kdg_saved(k)->info.id, kdg_newest_saved(k))};
}

struct stint kdg_stint_of(const kedge_t *k) { return (struct stint){kdg_hash(0, k->run) + k->outputs->restores, kdg_tally(k).calls, (uint64_t)k->rank}; }

static void pass_vouches(kedge_t *k, int64_t verdict_at) {
  k->outputs->survey->stamp = kdg_stamp_of(k), k->outputs->survey->saved_seq = kdg_tally(k).saved_seq;
  for (int by = 0; by < VOUCHERS; by++) k->outputs->survey->vouched[by] = verdict_at ? verdict_at : kdg_vouched(k, by);
}

int kdg_advance_outputs(kedge_t *k, int64_t verdict_at) {
  struct survey *s = k->outputs->survey;
  s->accepted = true;
  pass_vouches(k, verdict_at);
  int code = kdg_advance_run_files(s, kdg_after(k->required_timeout));
  return code == KEDGE_ETIMEOUT ? kdg_no_answer(k, true) : code ? kdg_fail(k, code, "%s", s->error) : KEDGE_OK;
}

/* The program can write without the links. So while the leader is silent, they wait for a later call. */
int kdg_claim_outputs(kedge_t *k) {
  if (!k->outputs->survey) return KEDGE_OK;
  if (!kdg_await_idle(k->outputs->survey->io_thread, kdg_after(k->required_timeout))) return kdg_no_answer(k, true);
  bool silent = k->outputs->survey->unsettled && k->outputs->survey->accepted && k->outputs->survey->vouched[k->outputs->survey->awaited] == kdg_vouched(k, k->outputs->survey->awaited);
  kdg_enliven_outputs(k);
  int code = kdg_advance_outputs(k, 0);
  if (code || !k->outputs->survey->unsettled) return code;
  return kdg_await_vouch(k, k->outputs->survey->awaited, silent ? k->max_stall : VOUCH_PATIENCE) ? kdg_advance_outputs(k, 0) : KEDGE_OK;
}

static int add_output(kedge_t *k, const char *name, const char *directory, bool started, struct run_file **run_file) {
  char absolute[PATH_MAX + MAX_NAME + 2];
  snprintf(absolute, sizeof absolute, "%s%s%s", *name == '/' ? "" : directory, *name == '/' ? "" : "/", name);
  if (!k->outputs->survey && !(k->outputs->survey = kdg_new_survey())) return kdg_fail_errno(k, "start a thread");
  struct survey *s = k->outputs->survey;
  if (!kdg_await_idle(s->io_thread, kdg_after(k->required_timeout))) return kdg_no_answer(k, true);
  s->stamp = kdg_stamp_of(k), s->several = k->size > 1;
  bool resumes = started && !kdg_is_unfilled(k, name);
  if (kdg_admit_output(s, absolute, k->run, kdg_stint_of(k), resumes ? &k->outputs->finished : NULL)) return kdg_fail(k, s->code, "%s", s->error);
  int code = kdg_note_finish(k, s->run_file->name, NULL);
  if (code) return code;
  struct item *item = kdg_add(&k->outputs->list, name);
  if (!item || (!item->text && !(item->text = calloc(1, sizeof(struct output))))) return kdg_fail_errno(k, "remember the output");
  struct output *o = (struct output *)item->text;
  *run_file = s->run_file;
  if (protected_output(k, item) && o->run_file == s->run_file) return kdg_forget_refusal(k, name), KEDGE_OK;
  if (protected_output(k, item) && o->run_file->t.settled && (code = kedge_unprotect(k, name))) return code;
  if ((o->run_file && !kdg_enrol_output(k, o->run_file->name, false)) || !kdg_enrol_output(k, s->run_file->name, true)) return kdg_fail_errno(k, "remember the output");
  o->run_file = s->run_file, o->marked_in = kdg_tally(k).calls;
  o->run_file->unvetted = !k->outputs->roll && !kdg_tally(k).calls && !kdg_restored_id(k);
  kdg_update_roll(k, 0);
  return kdg_protect_mark(k, name, o->run_file, &o->mark, sizeof o->mark);
}

int kdg_admit_given_outputs(kedge_t *k) {
  char name[MAX_NAME + 1];
  for (int index = 0; kdg_next_given(k, &index, name);) {
    struct run_file *b = NULL;
    int code = add_output(k, name, kdg_env("KEDGE_OUTPUT_DIR"), false, &b);
    if (code) return code;
    if (!b->fed && !kdg_is_open_here(b->place, OPEN_TO_WRITE)) b->closes = kdg_listen_for_closes(b->place);
    b->fed = true;
  }
  return kdg_check_printing(k);
}

int kdg_give_output_path(kedge_t *k, const char *name, char *path, size_t size, bool started) {
  char directory[PATH_MAX] = "";
  struct run_file *b = NULL;
  if (!kdg_is_name(name, MAX_NAME) || name[strlen(name) - 1] == '/')
    return kdg_fail(k, KEDGE_EINVAL, "an output's name must be a file's path, of 1 to %d bytes of UTF-8; give a relative one", MAX_NAME);
  if (*name != '/' && !getcwd(directory, sizeof directory)) return kdg_fail_errno(k, "find the current directory");
  int code = kdg_check_not_given(k, name);
  if (!code) code = add_output(k, name, directory, started, &b);
  if (code) return code;
  const char *own = b->fed ? b->place : b->file;
  if (!path || strlen(own) >= size) return kdg_fail(k, KEDGE_EINVAL, "the path of the output \"%s\" needs %zu bytes; give a larger buffer", name, strlen(own) + 1);
  /* No restore may follow, and the program is about to write. */
  if (started && !b->t.settled && (code = kdg_claim_outputs(k))) return code;
  strcpy(path, own);
  return KEDGE_OK;
}

/* No later run would know of an output that was withdrawn while its rows were hidden. */
static int await_takeover(kedge_t *k, const struct run_file *b) {
  int code = kdg_claim_outputs(k);
  if (!code && !b->t.settled && kdg_await_vouch(k, b->t.by, k->required_timeout)) code = kdg_advance_outputs(k, 0);
  return code || b->t.settled ? code : kdg_tell_of_hidden_rows(b, KEDGE_ETIMEOUT, k->error);
}

/* A file of --output is `kedge run`'s to finish. */
static int finish_output(kedge_t *k, struct run_file *b) {
  char why[KEDGE_ERROR_BYTES];
  struct mark mark;
  struct stat info;
  int fd = -1;
  bool marked = !b->fed && !kdg_open_output(b->file, &fd, &info, why) && fd >= 0 && !kdg_mark_file(b->name, fd, info.st_size, &mark, why);
  kdg_close(&fd);
  k->outputs->may_grow |= b->t.contested = marked && k->size > 1;
  mark.held = k->size == 1 ? HELD_ALONE : 0;
  struct stint now = kdg_stint_of(k);
  bool stamped = !marked || k->size == 1 ||
                 (kdg_stamp_turn(b, now) && ((b->t.keeper && !b->t.in_turn) || kdg_stamp_shared(b)) && kdg_undo_taking(b->name, mark, now.course, now.calls));
  int code = !stamped ? kdg_output_error(why, "stamp", b->name) : kdg_leave_run_file(b, why);
  return code ? kdg_fail(k, code, "%s", why) : marked ? kdg_note_finish(k, b->name, &mark) : KEDGE_OK;
}

/* The program may move the file as soon as this succeeds, so the rename does not wait for the I/O thread's syncs. A I/O thread that is stuck before
 * its report may yet touch the run file. It is then left to rename the file itself, and an output that has begun fails the call. */
static int withdraw_output(kedge_t *k, const char *name) {
  const struct item *item = kdg_find(&k->outputs->list, name);
  const struct output *o = item ? (const struct output *)item->text : NULL;
  if (!o || !o->run_file || o->unsaved) return KEDGE_OK;
  if (!kdg_await_report(k->outputs->survey->io_thread, kdg_after(k->outputs->survey->accepted ? k->required_timeout : k->max_stall)))
    return k->outputs->survey->accepted ? kdg_no_answer(k, true) : KEDGE_OK;
  for (size_t i = 0; i < k->outputs->list.count; i++) {
    const struct output *other = (const struct output *)k->outputs->list.at[i].text;
    if (other && other->run_file == o->run_file && protected_output(k, &k->outputs->list.at[i])) return KEDGE_OK;
  }
  int code = o->run_file->t.live && !o->run_file->t.settled ? await_takeover(k, o->run_file) : KEDGE_OK;
  return !code && kdg_is_listed(k->outputs->survey, o->run_file->file) && o->run_file->t.settled ? finish_output(k, o->run_file) : code;
}

int kedge_unprotect(kedge_t *k, const char *name) {
  int code = kdg_usable(k);
  if (!code) code = kdg_unprotect(k, name ? name : "");
  return code ? code : withdraw_output(k, name);
}

size_t kdg_count_outputs(const kedge_t *k) {
  size_t count = 0;
  for (size_t i = 0; i < k->outputs->list.count; i++) count += protected_output(k, &k->outputs->list.at[i]) != NULL;
  return count;
}

static int list_outputs(kedge_t *k) {
  for (size_t i = 0; i < k->outputs->list.count; i++) {
    struct output *o = protected_output(k, &k->outputs->list.at[i]);
    if (o && !kdg_list_file(k->outputs->survey, o->run_file->file)) return kdg_fail_errno(k, "look at the outputs");
    if (o) o->marked_in = kdg_tally(k).calls;
  }
  return KEDGE_OK;
}

/* A withdrawn output stays on the roll until a checkpoint without it is saved. */
static void review_roll(kedge_t *k) {
  for (size_t i = 0; k->outputs->roll && i < k->outputs->list.count; i++) {
    struct output *o = (struct output *)k->outputs->list.at[i].text;
    if (o && o->run_file && o->marked_in < kdg_tally(k).saved_seq && !protected_output(k, &k->outputs->list.at[i]) && kdg_enrol_output(k, o->run_file->name, false)) o->marked_in = UINT64_MAX;
  }
  kdg_update_roll(k, 0);
}

static int64_t way_of_writing(const struct output *o) { return o->run_file->fed && !o->run_file->open ? HELD_FOR_EACH_ROW : 0; }

/* Sets *gate if the snapshot may be completed only once the outputs are synced. */
int kdg_mark_outputs(kedge_t *k, int64_t deadline, bool required, struct gate **gate) {
  struct survey *s = k->outputs->survey;
  int code = kdg_tally(k).saved_seq ? KEDGE_OK : kdg_check_given_writers(k);
  kdg_date_finishes(k);
  if (code || !s) return code;
  /* To withdraw the outputs is the way to save while their file system hangs. */
  bool any = kdg_count_outputs(k) || k->outputs->may_grow, idle = kdg_await_idle(s->io_thread, any ? deadline : 0);
  kdg_read_status(k);
  review_roll(k);
  if (any && idle) kdg_flush_streams(k);
  if (s->unwritten) return kdg_fail(k, KEDGE_ESYSTEM, "some writes to the output \"%s\" have failed; make room on its file system, and run again", s->unwritten);
  if (s->gate.spoilt) return kdg_fail(k, KEDGE_ESYSTEM, "%s", s->gate.why);
  if (!any && (!idle || !s->files.count)) return KEDGE_OK;
  if (!idle) return kdg_no_answer(k, required);
  if ((code = kdg_check_flushed(k))) return code;
  kdg_update_finished_marks(s, &k->outputs->finished); /* from a report that the last call did not wait for */
  kdg_unlist_files(s);
  if ((code = list_outputs(k))) return code;
  s->gate.seq = kdg_tally(k).calls, s->accepted |= kdg_tally(k).saved_seq > 0;
  pass_vouches(k, 0);
  if (kdg_tally(k).saved_seq) kdg_enliven_outputs(k);
  kdg_start_survey(s);
  if (kdg_await_report(s->io_thread, any ? deadline : 0)) kdg_update_finished_marks(s, &k->outputs->finished), k->outputs->may_grow = false;
  else if (any) return kdg_no_answer(k, required);
  for (size_t i = 0; i < k->outputs->list.count; i++) {
    struct output *o = protected_output(k, &k->outputs->list.at[i]);
    if (o) o->mark = kdg_surveyed_mark(s, o->run_file->file), o->mark.held = way_of_writing(o);
  }
  if (any && s->unsettled) kdg_ask_for_vouch(k);
  *gate = &s->gate;
  return any && s->code ? kdg_fail(k, s->code, "%s", s->error) : KEDGE_OK;
}

/* Lets the outputs of a snapshot that can still be of use be synced, or else voids it. */
void kdg_settle_outputs(kedge_t *k) {
  struct survey *s = k->outputs->survey;
  if (!s || s->gate.state != HANDED_OVER) return;
  int64_t deadline = kdg_after(k->required_timeout);
  while (s->gate.state == HANDED_OVER && kdg_now() < deadline && !kdg_is_moot(k, s->gate.seq)) kdg_await_idle(s->io_thread, kdg_after(SECOND / 20));
  if (kdg_shut_gate(&s->gate) && s->gate.seq == kdg_tally(k).calls && kdg_tally(k).skipped_seq < kdg_tally(k).calls) kdg_report_void(k, NOT_SYNCED);
  if (s->gate.state == SYNCED) kdg_await_idle(s->io_thread, deadline); /* the io_thread may be about to mark the snapshot complete */
}

/* While the agent is still there to ask. */
void kdg_claim_outputs_at_last(kedge_t *k) {
  if (k->outputs->survey && kdg_await_idle(k->outputs->survey->io_thread, kdg_after(k->max_stall))) kdg_claim_outputs(k);
}

static bool has_feed_in_doubt(kedge_t *k) {
  FOR_OUTPUTS(o, k)
    if (kdg_is_in_doubt(&o->run_file->feed)) return true;
  return false;
}

/* An I/O thread that is stuck leaves when it can. Until then, each name is a link to its file, so that is a failure unless all have been withdrawn. */
int kdg_leave_outputs(kedge_t *k) {
  struct survey *s = k->outputs->survey;
  kdg_dismiss_wards(k);
  if (!s) return KEDGE_OK;
  for (size_t i = 0; i < k->outputs->list.count; i++) {
    const struct output *o = (const struct output *)k->outputs->list.at[i].text;
    if (o && o->run_file) kdg_close(&o->run_file->closes), kdg_close(&o->run_file->writers);
  }
  review_roll(k);
  kdg_leave_roll(k);
  bool any = kdg_count_outputs(k) && s->accepted, idle = kdg_await_idle(s->io_thread, kdg_after(k->max_stall));
  int64_t deadline = kdg_after(kdg_count_outputs(k) ? k->required_timeout : k->max_stall);
  if (idle) s->saved_seq = kdg_tally(k).saved_seq;
  if (idle && has_feed_in_doubt(k)) kdg_flush_streams(k); /* its rows can be judged only now */
  int code = idle ? kdg_leave_run_files(s, deadline) : KEDGE_ETIMEOUT;
  if (code == KEDGE_ESYSTEM) kdg_fail(k, code, "%s", s->error);
  if (!idle && any && kdg_await_report(s->io_thread, deadline)) code = kdg_end_stuck_survey(s, deadline, k->error);
  else kdg_end_survey(s);
  k->outputs->survey = NULL;
  if (code != KEDGE_ETIMEOUT) return code;
  return any ? kdg_fail(k, KEDGE_ESYSTEM, "the file system of rank %d's outputs does not answer, so their names may still be links to this run's files", k->rank) : KEDGE_OK;
}
