/* Finds out whether a program that opens its file after the restore appends to the seed, or writes it again from the start.
 *
 * If it writes the same bytes and then more, the file looks just as if it had appended. So the first growth of such a file needs proof:
 * a descriptor with O_APPEND, or a process that has written too little to have filled the file. A launch with neither saves nothing more,
 * and leaves the link NAME.kedge-trial. The next masks one bit of the seed, which a write from the start must undo. If the mask lasts,
 * it is put right, and NAME.kedge-appends says that the program appends. Otherwise it has rewritten the file as any other might.
 * Nothing is saved by a launch that may have read the mask. See journal/proving-an-append.md. */
#include "private.h"
#include "../history.h"

#include <inttypes.h>

enum { SEARCHED_BYTES = 4096, RECORD_MARKER_BYTES = 4, NUMBER_BYTES = 24 };

static bool is_known_to_append(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES];
  return kdg_has_own_entry(kdg_name_beside(b, "appends", path));
}

/* The link says how many calls go by before the mask is made. */
static bool order_trial(const struct run_file *b, int calls) {
  char path[RUN_FILE_PATH_BYTES], number[NUMBER_BYTES];
  snprintf(number, sizeof number, "%d", calls);
  return !symlink(number, kdg_name_beside(b, "trial", path)) ? kdg_sync_directory(path) : kdg_has_own_entry(path);
}

int64_t kdg_bytes_written(void) {
  int64_t bytes = -1;
  FILE *counts = fopen("/proc/self/io", "re");
  if (counts && fscanf(counts, "rchar: %*s wchar: %" SCNd64, &bytes) != 1) bytes = -1;
  if (counts) fclose(counts);
  return bytes;
}

/* A file that the program had begun for itself at the restore has no seed. */
bool kdg_is_in_doubt(const struct feed *f) { return f->unproven && f->base && f->skipped == f->base && f->taken == f->skipped; }

/* A count that lacks even the new rows shows nothing. */
static bool has_written_too_little(const struct run_file *b, int64_t bytes) {
  int64_t written = b->rank == NO_RANK || b->feed.written_before < 0 ? -1 : kdg_bytes_written() - b->feed.written_before;
  return written >= bytes - b->feed.skipped && written < bytes;
}

/* A program that reads its rows back must get through the trial, so the mask is in a line's last digit, or else past a record's marker. */
static ssize_t masked_offset(const char *start, ssize_t bytes) {
  bool is_text = bytes > 0 && !memchr(start, 0, (size_t)bytes);
  for (ssize_t i = 0; is_text && i + 1 < bytes; i++)
    if (start[i] >= '0' && start[i] <= '9' && (start[i + 1] == '\n' || start[i + 1] == '\r')) return i;
  return bytes > RECORD_MARKER_BYTES + 1 ? RECORD_MARKER_BYTES : 0;
}

static int set_mask(struct run_file *b, bool masked, char *text) {
  char start[SEARCHED_BYTES];
  struct feed *f = &b->feed;
  struct stat info;
  int own = open(b->file, O_RDONLY | O_CLOEXEC), fd = kdg_quietly(open(kdg_written_file(b), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  ssize_t bytes = pread(own, start, kdg_min(sizeof start, (uint64_t)f->skipped), 0), at = masked_offset(start, bytes);
  bool written = bytes > 0 && !fstat(fd, &info) && kdg_is_fed_file(b, &info) && pwrite(fd, &(char){(char)(start[at] ^ masked)}, 1, at) == 1 &&
                 !fdatasync(fd) && !fstat(fd, &info);
  int code = written ? kdg_mark_file(b->name, fd, f->skipped, &f->seen, text) : kdg_output_error(text, masked ? "mask" : "unmask", b->name);
  if (written) b->masked = masked, f->modified = info.st_mtim, f->skipped_sum = kdg_sum_of_start(b, fd, f->skipped);
  kdg_close(&own), kdg_close(&fd);
  if (masked) kdg_hear(b->closes, kdg_written_file(b), &(struct heard){0}); /* that close was not the program's */
  return code ? code : kdg_note_feed(b, text);
}

static int mask_if_due(struct run_file *b, char *text) {
  return b->on_trial && !b->masked && b->calls >= b->calls_before_mask ? set_mask(b, true, text) : KEDGE_OK;
}

/* The link goes at once. If this launch ends early, the next is in doubt again. */
int kdg_begin_trial(struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES], number[NUMBER_BYTES] = "";
  if (!kdg_is_in_doubt(&b->feed)) return KEDGE_OK;
  if (kdg_has_own_entry(kdg_name_beside(b, "trial", path))) {
    b->calls_before_mask = kedge_read_note_link(path, number, sizeof number) ? atoi(number) : 0;
    b->on_trial = !is_known_to_append(b);
    unlink(path);
  }
  return mask_if_due(b, text);
}

/* A restore may match the file more than once. */
int kdg_suspend_trial(struct run_file *b, char *text) { return b->masked && b->feed.skipped ? set_mask(b, false, text) : KEDGE_OK; }

static int ask_again(const struct run_file *b, const char *why, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  kdg_say(text, KEDGE_EUNSAFE, "%s --output \"%s\"; run the job again. If the program always appends, `touch %s` spares it that trial",
          why, b->name, kdg_name_beside(b, "appends", path));
  return kdg_ask_for_relaunch(text), KEDGE_EUNSAFE;
}

static int refuse_reader(const struct run_file *b, char *text) { return ask_again(b, "the program may have read the bit that was masked for a trial of", text); }

static int trust(struct run_file *b, char *text) {
  b->feed.unproven = b->on_trial = false;
  return b->masked ? set_mask(b, false, text) : kdg_note_feed(b, text);
}

static int end_trial(struct run_file *b, const struct stat *info, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  kdg_close(&(int){kdg_create_like(kdg_name_beside(b, "appends", path), -1)});
  if (!is_known_to_append(b) || !kdg_sync_directory(path)) return kdg_output_error(text, "note the trial of", b->name);
  return kdg_is_unread(b, info) ? trust(b, text) : refuse_reader(b, text);
}

/* If the mask may have been read before the first row, the next launch leaves it until after this call. */
static int await_growth(struct run_file *b, const struct stat *info, char *text) {
  if (b->masked && !kdg_is_unread(b, info)) return order_trial(b, b->calls + 1), refuse_reader(b, text);
  b->calls++;
  return b->appending ? trust(b, text) : mask_if_due(b, text);
}

static bool is_untouched(const struct feed *f, const struct stat *info) {
  return info->st_size == f->skipped && info->st_mtim.tv_sec == f->modified.tv_sec && info->st_mtim.tv_nsec == f->modified.tv_nsec;
}

/* It is given a file that begins as it did at the restore. A unit of direct access writes where an unbroken run would. */
int kdg_judge_growth(struct run_file *b, const struct stat *info, char *text) {
  if (!kdg_is_in_doubt(&b->feed)) return KEDGE_OK;
  if (is_untouched(&b->feed, info)) return await_growth(b, info, text);
  if (b->masked) return end_trial(b, info, text);
  if (b->appending || b->unit == DIRECT_UNIT || has_written_too_little(b, info->st_size) || is_known_to_append(b)) return trust(b, text);
  if (!order_trial(b, 0)) return kdg_output_error(text, "note the trial of", b->name);
  return ask_again(b, "the next launch will show whether the program appends, or writes equal rows over the saved ones of", text);
}

/* A mask that is still there is put right, since no row can follow. */
int kdg_judge_last_growth(struct run_file *b, char *text) {
  struct stat info;
  int fd = -1, code = kdg_unshield_feed(b, text);
  if (!code) code = kdg_open_output(b->place, &fd, &info, text);
  if (code || fd < 0) return code;
  bool begins_alike = kdg_sum_of_start(b, fd, b->feed.skipped) == b->feed.skipped_sum;
  close(fd);
  if (!begins_alike) return b->masked ? kdg_make_bare(b, text) : KEDGE_OK; /* kdg_finish_feed refuses the second */
  if (b->masked && is_untouched(&b->feed, &info)) return kdg_is_unread(b, &info) ? trust(b, text) : refuse_reader(b, text);
  return kdg_judge_growth(b, &info, text);
}
