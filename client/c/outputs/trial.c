/* Finds out whether a program that opens its file after the restore appends to the seed, or writes it again from the start.
 *
 * If it writes the same bytes and then more, the file looks just as if it had appended. That takes rows which do not change from
 * step to step, so only a seed with such rows, or too few to tell, is in doubt. Such a launch saves nothing, and leaves NAME.kedge-trial.
 * The next masks the seed's first bytes, which any write from the start must change. If they last, they are put right, and
 * NAME.kedge-appends says that the program appends. Otherwise it has rewritten the file as any other might.
 * See journal/bugs/equal-rows-outgrow-seed.md. */
#include "private.h"

enum { MASKED_BYTES = 4, MASK = 0xA5, SEARCHED_BYTES = 8192, FEW_BYTES = 64, RECORD_MARKER_BYTES = 4 };

static bool has_sign(const struct run_file *b, const char *kind) {
  char path[RUN_FILE_PATH_BYTES];
  return kdg_has_own_entry(kdg_name_beside(b, kind, path));
}

static bool leave_sign(const struct run_file *b, const char *kind) {
  char path[RUN_FILE_PATH_BYTES];
  int fd = kdg_create_like(kdg_name_beside(b, kind, path), -1);
  if (fd < 0) return has_sign(b, kind);
  return close(fd), kdg_sync_directory(path);
}

static bool ends_in_repeat(const char *rows, size_t bytes) {
  for (size_t period = 1, span = MASKED_BYTES; period + span <= bytes; span = kdg_max(span, ++period))
    if (!memcmp(rows + bytes - span, rows + bytes - span - period, span)) return true;
  return false;
}

/* Whether a program might write the same rows at other steps. A read that fails proves nothing against that. */
static bool may_come_again(const struct feed *f) {
  char rows[SEARCHED_BYTES];
  size_t bytes = kdg_min(sizeof rows, (uint64_t)f->skipped), lines = 0;
  if (pread(f->fd, rows, bytes, f->skipped - (int64_t)bytes) != (ssize_t)bytes) return true;
  for (size_t i = 0; i < bytes; i++) lines += rows[i] == '\n';
  bool is_text = rows[bytes - 1] == '\n' && !memchr(rows, 0, bytes);
  if (is_text) return lines <= 2 || ends_in_repeat(rows, bytes);
  return bytes <= FEW_BYTES || ends_in_repeat(rows, bytes) || ends_in_repeat(rows, bytes - RECORD_MARKER_BYTES);
}

/* A file that the program had begun for itself at the restore has no seed. */
static bool awaits_opening(const struct feed *f) { return f->sign && f->opened_late && f->skipped == f->base; }

/* No Fortran unit is opened with O_APPEND, and one of direct access writes where an unbroken run would. */
static bool may_have_begun_at_start(const struct run_file *b) {
  if (!awaits_opening(&b->feed) || b->unit == DIRECT_UNIT) return false;
  return b->open ? kdg_is_open_here(b->place, OPEN_TO_OVERWRITE) : kdg_has_fortran();
}

static bool write_start(const struct run_file *b, unsigned char mask) {
  unsigned char start[MASKED_BYTES];
  struct stat info;
  int own = open(b->file, O_RDONLY | O_CLOEXEC), fd = open(b->place, O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  ssize_t bytes = pread(own, start, kdg_min(sizeof start, (uint64_t)b->feed.skipped), 0);
  for (ssize_t i = 0; i < bytes; i++) start[i] ^= mask;
  bool written = bytes > 0 && !fstat(fd, &info) && kdg_is_fed_file(b, &info) && pwrite(fd, start, (size_t)bytes, 0) == bytes && !fdatasync(fd);
  kdg_close(&own), kdg_close(&fd);
  return written;
}

/* The sign goes at once. If this launch ends early, the next is in doubt again. */
int kdg_begin_trial(struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  if (!awaits_opening(&b->feed) || (!b->on_trial && !has_sign(b, "trial"))) return KEDGE_OK;
  unlink(kdg_name_beside(b, "trial", path));
  if (!(b->on_trial = write_start(b, MASK))) return kdg_output_error(text, "mask", b->name);
  return kdg_restart_feed(b, text);
}

/* A restore may match the file more than once. */
int kdg_suspend_trial(struct run_file *b, char *text) {
  if (!b->on_trial || !b->feed.skipped) return KEDGE_OK;
  return write_start(b, 0) ? kdg_restart_feed(b, text) : kdg_output_error(text, "unmask", b->name);
}

static int ask_again(const struct run_file *b, const char *why, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  kdg_say(text, KEDGE_EUNSAFE, "%s --output \"%s\"; run the job again. If the program always appends, the file %s spares it that trial",
          why, b->name, kdg_name_beside(b, "appends", path));
  return kdg_ask_for_relaunch(text), KEDGE_EUNSAFE;
}

static int end_trial(struct run_file *b, const struct stat *info, char *text) {
  if (!leave_sign(b, "appends")) return kdg_output_error(text, "note the trial of", b->name);
  if (!kdg_is_unread(b, info)) return ask_again(b, "the program may have read the bytes that were masked for a trial of", text);
  if (!write_start(b, 0)) return kdg_output_error(text, "unmask", b->name);
  b->on_trial = false, b->feed.skipped_sum = kdg_sum_of_start(b, b->feed.fd, b->feed.skipped);
  return kdg_note_feed(b, text);
}

/* It is given a file that begins as it did at the restore. */
int kdg_judge_growth(struct run_file *b, const struct stat *info, char *text) {
  const struct feed *f = &b->feed;
  if (!f->sign || f->taken != f->skipped || info->st_size == f->skipped) return KEDGE_OK;
  if (b->on_trial) return end_trial(b, info, text);
  if (!may_have_begun_at_start(b) || kdg_shows_read(b, info) || !may_come_again(f) || has_sign(b, "appends")) return KEDGE_OK;
  if (!leave_sign(b, "trial")) return kdg_output_error(text, "note the trial of", b->name);
  return ask_again(b, "the next launch will show whether the program appends, or writes equal rows over the saved ones of", text);
}
