/* An output of `kedge run --output`, which the program opens by its public name, and may empty as it starts.
 *
 * Kedge never changes that file under the program. What it gains after the restore is copied to the run's file, at each checkpoint
 * and once the program has gone. The text of the link RUN.fed has the first three numbers of struct feed. */
#include "berth.h"

#include <inttypes.h>

enum { FED_END_BYTES = 64 << 10 };

int kdg_note_feed(const struct berth *b, char *text) {
  char numbers[64], note[BERTH_PATH_BYTES], next[BERTH_PATH_BYTES];
  snprintf(numbers, sizeof numbers, "%" PRId64 " %" PRId64 " %" PRId64, b->feed.base, b->feed.skipped, b->feed.taken);
  unlink(kdg_run_entry(b, b->run, ".fed-new", next));
  return symlink(numbers, next) || rename(next, kdg_run_entry(b, b->run, ".fed", note)) ? kdg_output_error(text, "note", b->name) : KEDGE_OK;
}

int kdg_restart_feed(struct berth *b, char *text) {
  struct stat own;
  struct mark seen;
  int code = stat(b->file, &own) ? kdg_output_error(text, "measure", b->name) : kdg_mark_output(b->place, WHOLE_OUTPUT, &seen, text);
  if (code) return code;
  int64_t bytes = seen.bytes > 0 ? seen.bytes : 0;
  b->feed = (struct feed){.base = own.st_size, .skipped = bytes, .taken = bytes, .seen = seen, .fd = -1};
  return kdg_note_feed(b, text);
}

static bool copy_fed(const struct feed *f, int64_t at, int64_t end, const char *file) {
  int to = open(file, O_WRONLY | O_CLOEXEC);
  bool copied = to >= 0 && kdg_copy_bytes(f->fd, at, end, to, f->base + at - f->skipped);
  return to >= 0 && !close(to) && copied;
}

static int measure_feed(struct berth *b, char *text) {
  struct feed *f = &b->feed;
  struct stat info;
  struct mark before = {0};
  int code = kdg_open_output(b->place, &f->fd, &info, text);
  if (!code && f->seen.bytes > 0 && info.st_size >= f->seen.bytes) code = kdg_mark_file(b->name, f->fd, f->seen.bytes, &before, text);
  if (!code && f->seen.bytes > 0 && before.sum != f->seen.sum)
    return kdg_say(text, KEDGE_EINVAL, "the output \"%s\" has been emptied, moved or rewritten since the restore; from then on, only append to it", b->name);
  return code ? code : kdg_mark_file(b->name, f->fd, info.st_size, &f->seen, text);
}

int kdg_feed_ends(struct berth *b, int64_t first_bytes, char *text) {
  struct feed *f = &b->feed;
  if (!b->t.live) return kdg_say(text, KEDGE_EUNSAFE, "--output \"%s\" needs one process that restores, writes the file, and checkpoints; this one has not restored", b->name);
  int code = measure_feed(b, text);
  int64_t end = f->seen.bytes, head = f->taken + first_bytes + FED_END_BYTES, tail = end - FED_END_BYTES;
  bool copied = code || end <= f->taken || (head < tail ? copy_fed(f, f->taken, head, b->file) && copy_fed(f, tail, end, b->file) : copy_fed(f, f->taken, end, b->file));
  if (!copied) code = kdg_output_error(text, "copy", b->name);
  if (code || end <= f->taken) kdg_close(&f->fd);
  else if (head >= tail) f->taken = end;
  return code;
}

/* The note may count only what a power cut would leave. */
bool kdg_feed_rest(struct berth *b) {
  struct feed *f = &b->feed;
  char why[KEDGE_ERROR_BYTES];
  if (f->fd < 0) return true;
  int own = open(b->file, O_RDONLY | O_CLOEXEC);
  bool copied = own >= 0 && copy_fed(f, f->taken, f->seen.bytes, b->file) && !fdatasync(own);
  kdg_close(&own);
  kdg_close(&f->fd);
  if (copied) f->taken = f->seen.bytes;
  return copied && !kdg_note_feed(b, why);
}

/* What the program wrote as it started is kept too, unless the output begins with the same. */
static int keep_skipped(const struct berth *b, const struct feed *f, int own, char *text) {
  if (kdg_are_equal(f->fd, 0, own, 0, f->skipped)) return KEDGE_OK;
  int start = memfd_create("kedge-start", MFD_CLOEXEC);
  int code = start < 0 || !kdg_copy_bytes(f->fd, 0, f->skipped, start, 0) ? kdg_output_error(text, "copy", b->name) : kdg_keep_rest(b->name, start, 0, 0, text);
  kdg_close(&start);
  return code;
}

/* It leaves the program's file alone unless that is the one which the note describes. */
static int join_feed(const struct berth *b, const struct feed *f, int64_t bytes, const char *file, char *text) {
  int own = open(file, O_RDONLY | O_CLOEXEC), code = KEDGE_OK;
  int64_t from = f->taken - FED_END_BYTES > f->skipped ? f->taken - FED_END_BYTES : f->skipped;
  if (own < 0) return errno == ENOENT ? KEDGE_OK : kdg_output_error(text, "open", b->name);
  if (bytes >= f->taken && kdg_are_equal(f->fd, from, own, f->base + from - f->skipped, f->taken - from)) {
    code = copy_fed(f, f->taken, bytes, file) && !fdatasync(own) ? keep_skipped(b, f, own, text) : kdg_output_error(text, "copy", b->name);
    if (!code && (unlink(b->place) || !kdg_sync_directory(b->place))) code = kdg_output_error(text, "move", b->name);
  }
  close(own);
  return code;
}

int kdg_finish_feed(const struct berth *b, char *text) {
  char run[RUN_DIGITS + 1], numbers[64] = "", note[BERTH_PATH_BYTES], file[BERTH_PATH_BYTES];
  struct feed f = {0};
  struct stat info;
  if (!kdg_linked_run(b, b->aside, run)) return KEDGE_OK;
  if (readlink(kdg_run_entry(b, run, ".fed", note), numbers, sizeof numbers - 1) < 0) return errno == ENOENT ? KEDGE_OK : kdg_output_error(text, "read the note of", b->name);
  bool sound = sscanf(numbers, "%" SCNd64 " %" SCNd64 " %" SCNd64, &f.base, &f.skipped, &f.taken) == 3 && f.base >= 0 && f.skipped >= 0 && f.taken >= f.skipped;
  int code = kdg_open_output(b->place, &f.fd, &info, text);
  if (!code && sound && f.fd >= 0) code = join_feed(b, &f, info.st_size, kdg_run_file(b, run, file), text);
  kdg_close(&f.fd);
  return code || (!unlink(note) && kdg_sync_directory(note)) ? code : kdg_output_error(text, "delete the note of", b->name);
}
