/* Gives a run's file the rows with which it begins. No other run's file changes until it takes the output over. */
#include "run_file.h"

/* For a run that restores again. What the program has written since its last checkpoint is to be kept as a cut. */
static int end_feed(struct run_file *b, char *text) {
  char note[RUN_FILE_PATH_BYTES];
  int code = kdg_feed_ends(b, 0, text);
  if (!code && (!kdg_feed_rest(b) || (unlink(kdg_run_entry(b, b->run, ".fed", note)) && errno != ENOENT) || !kdg_sync_directory(note)))
    return kdg_output_error(text, "copy", b->name);
  b->feed.running &= code != KEDGE_OK;
  return code;
}

/* Such a descriptor would go on at its old offset, and a Fortran library may even truncate the file there. */
static int check_descriptors_of(const struct run_file *b, struct mark mark, char *text) {
  struct stat info;
  if (b->fed) return KEDGE_OK;
  if ((!stat(b->file, &info) && info.st_size == (mark.bytes > 0 ? mark.bytes : 0)) || !kdg_is_open_here(b->file, OPEN_TO_OVERWRITE)) return KEDGE_OK;
  return kdg_say(text, KEDGE_EINVAL, "the output \"%s\" is open, and its next write would not go to its end; open it only after the restore, or with O_APPEND. "
                 "If the program must open it first, leave the file to `kedge run --output`", b->name);
}

int kdg_fill_run_file(struct run_file *b, struct mark mark, char *text) {
  int code = kdg_join_run_file(b, text);
  if (!code) code = check_descriptors_of(b, mark, text);
  if (!code) code = kdg_stage_run_file(b, text);
  if (code) return code;
  if (!b->t.live) b->t.filled = true, b->t.away = false;
  b->t.mark = mark;
  if (b->t.keeper && b->t.live && b->feed.running) code = end_feed(b, text);
  if (!code && b->t.keeper && !(code = kdg_fill_from_versions(b, text))) code = kdg_renew_spare(b, text);
  if (!code && !b->t.settled && !kdg_stamp_run(b)) code = kdg_output_error(text, "stamp", b->name);
  if (code || !b->fed) return code;
  b->feed.from_start = !b->t.live && mark.bytes && b->seed <= 0 && !kdg_has_been_fed(b);
  return kdg_restart_feed(b, text);
}

/* No verdict holds the other ranks back while the keeper copies. It makes the spare last. */
static int await_keeper(const struct run_file *b, char *text) {
  char spare[RUN_FILE_PATH_BYTES];
  struct stat info;
  bool filled;
  for (int64_t deadline = 0, bytes = -1; !(filled = !access(kdg_run_entry(b, b->run, ".spare", spare), F_OK)); usleep(20000)) {
    if (!stat(b->file, &info) && info.st_size != bytes) bytes = info.st_size, deadline = kdg_after(CACHE_PATIENCE);
    if (errno = ETIMEDOUT, kdg_now() > deadline) break;
  }
  return filled ? KEDGE_OK : kdg_output_error(text, "wait for another rank to fill", b->name);
}

/* `latest` is NULL if the file has gone. What another rank of this run has added is no change of the user's, and nor is a cut that no restore has undone. */
static int note_finding(const struct run_file *b, struct mark finished, const char *latest, bool by_other_rank, struct finding *finding, char *text) {
  struct mark now = finished;
  struct stat info;
  int fd = -1, code = latest && !by_other_rank ? kdg_open_output(latest, &fd, &info, text) : KEDGE_OK;
  if (!code && latest && !by_other_rank) code = kdg_mark_file(b->name, fd, info.st_size, &now, text);
  kdg_close(&fd);
  bool cut = finished.held & UNGUARDED && now.events && now.events != finished.events, changed = !cut && (now.bytes != finished.bytes || now.sum != finished.sum);
  *finding = (struct finding){true, latest != NULL, changed ? now : (struct mark){0}};
  return code || kdg_list_finding(b->name, finished, *finding) ? code : kdg_output_error(text, "note", b->name);
}

/* Only the ranks that have finished an output hold its mark. A restore leaves that on the file too, for a rank that has come back. */
int kdg_resume_run_file(struct run_file *b, const struct mark *finished, struct stint now, char *text) {
  char run[RUN_DIGITS + 1], spare[RUN_FILE_PATH_BYTES];
  struct stat info;
  struct mark whole, kept;
  bool filled, placed, aside = false;
  if (b->fed || b->t.live || b->t.filled) return KEDGE_OK;
  if (kdg_look_surely(kdg_run_entry(b, b->run, ".spare", spare), &filled, &info) && filled && !b->t.inherited) return KEDGE_OK; /* by another rank */
  if (!kdg_look_surely(b->place, &placed, &info) || (finished && !kdg_look_surely(b->aside, &aside, &info))) return kdg_output_error(text, "look for", b->name);
  if (kdg_linked_run(b, b->place, run) && !strcmp(run, b->run)) return KEDGE_OK;
  if (!finished && ((aside = kdg_is_kept(b->aside, now.course, &kept)) || kdg_is_kept(b->place, now.course, &kept))) kept.held &= ~HELD_ALONE, finished = &kept;
  if (finished && !(finished->held & HELD_ALONE) && !kdg_list_taking(b->name, *finished, now.course, now.calls)) return kdg_output_error(text, "note", b->name);
  /* A run that was lost may have changed what has the name, so each does as the first did. */
  struct finding finding = finished ? kdg_listed_finding(b->name, *finished) : (struct finding){0};
  struct stint last = kdg_last_turn(b);
  bool by_other_rank = placed && last.course == now.course && last.rank != now.rank;
  int code = finished && !finding.listed ? note_finding(b, *finished, aside ? b->aside : placed ? b->place : NULL, by_other_rank, &finding, text) : KEDGE_OK;
  if (code) return code;
  finished = !finding.found ? NULL : finding.mark.sum ? &finding.mark : finished;
  if (by_other_rank) {
    code = kdg_mark_output(b->name, WHOLE_OUTPUT, &whole, text);
    if (!code && last.calls != now.calls && (!finished || finished->bytes != whole.bytes))
      code = kdg_say(text, KEDGE_EINVAL, "rank %d finished the output \"%s\" before another checkpoint call; have each rank that adds to it name it before that call too",
                     (int)last.rank, b->name);
    if (!code && !kdg_list_taking(b->name, whole, now.course, now.calls)) code = kdg_output_error(text, "note", b->name);
    finished = &whole, b->t.in_turn = true;
  }
  b->t.continued = finished && !finding.mark.sum && (b->left || by_other_rank);
  if (code || !finished || (code = kdg_fill_run_file(b, *finished, text))) return kdg_unfill_run_file(b), code;
  return b->t.keeper ? KEDGE_OK : await_keeper(b, text);
}

/* A file of --output has one writer, and is only a copy. Other ranks may already be writing to any other. */
int kdg_check_not_inherited(struct run_file *b, char *text) {
  if (!b->t.inherited || b->t.filled) return KEDGE_OK;
  if (!b->fed)
    return kdg_say(text, KEDGE_EUNSAFE, "an earlier start with this run's ID has left rows in the output \"%s\"; leave the retries to `kedge run`, or give each start a new KEDGE_RUN", b->name);
  int own = open(b->file, O_RDWR | O_CLOEXEC), code = kdg_keep_rest(b->name, own, 0, 0, text);
  if (!code && ftruncate(own, 0)) code = kdg_output_error(text, "cut back", b->name);
  kdg_close(&own);
  b->t.inherited = code;
  return code;
}

void kdg_unfill_run_file(struct run_file *b) {
  char spare[RUN_FILE_PATH_BYTES];
  if (b->t.live || !b->t.copied || (unlink(kdg_run_entry(b, b->run, ".spare", spare)) && errno != ENOENT)) return;
  b->t.spared = false;
  if (!truncate(b->file, 0)) b->t.filled = b->t.away = b->t.copied = false, b->t.common = 0;
}
