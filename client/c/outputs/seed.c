/* A resumed launch finds its saved rows in its file of --output, so that a program which looks at that file sees what an unbroken run would.
 *
 * Before the launch, `kedge run` copies the spare to the output's name. That copy is the seed, and the link .NAME.kedge-seed has its length.
 * The restore then makes an untouched or empty file match the checkpoint. NAME.kedge-bare turns both off, for a program that needs a new file.
 * See journal/seeding-a-launchs-file.md. */
#include "private.h"
#include "../base/ulimits.h"
#include "../history.h"

#include <inttypes.h>
#include <sys/mman.h>
#include <sys/socket.h>

enum { SEED_NOTE_BYTES = 24, UNREAD_AGE_S = 3600, SHORT_SEED_BYTES = 4096, PROBE_BYTES = 64 };

bool kdg_has_own_entry(const char *path) {
  struct stat info;
  bool found;
  return kdg_look_surely(path, &found, &info) && found && kedge_is_own(&info, path);
}

/* Release 0.6.0 made the name a link to "retried" for a program that turned out to need its header. */
static bool is_bare(const struct run_file *b) {
  char bare[RUN_FILE_PATH_BYTES], text[SEED_NOTE_BYTES] = "";
  if (kedge_read_note_link(kdg_name_beside(b, "bare", bare), text, sizeof text) && !strcmp(text, "retried")) unlink(bare);
  return kdg_has_own_entry(bare);
}

int64_t kdg_seed_bytes(const struct run_file *b) {
  char text[SEED_NOTE_BYTES];
  return kdg_has_own_entry(b->seed_note) && kedge_read_note_link(b->seed_note, text, sizeof text) ? atoll(text) : NO_SEED;
}

/* A run of this launch has taken the output over once it has a note of its feed. */
bool kdg_has_been_fed(const struct run_file *b) {
  char run[RUN_DIGITS + 1], note[RUN_FILE_PATH_BYTES];
  return kdg_has_own_entry(b->aside) && kdg_linked_run(b, b->aside, run) && kdg_has_own_entry(kdg_run_entry(b, run, ".fed", note));
}

int64_t kdg_unused_seed_bytes(const struct run_file *b) {
  int64_t bytes = kdg_seed_bytes(b);
  return bytes == NO_SEED || kdg_has_been_fed(b) ? NO_SEED : bytes;
}

bool kdg_forget_seed(const struct run_file *b) { return !unlink(b->seed_note) || errno == ENOENT; }

/* Gives -1 if there is none, or if the user has said to begin the output anew. */
static int open_spare(const struct run_file *b, struct stat *info) {
  char run[RUN_DIGITS + 1], path[RUN_FILE_PATH_BYTES];
  if (kdg_has_own_entry(kdg_name_beside(b, "anew", path))) return -1;
  int fd = kdg_linked_run(b, b->aside, run) ? kedge_open_note(kdg_run_entry(b, run, ".spare", path), O_RDONLY) : -1;
  if (fd < 0 && kdg_has_own_entry(kdg_name_left_spare(b, path))) fd = kedge_open_note(path, O_RDONLY);
  if (fd >= 0 && fstat(fd, info)) kdg_close(&fd);
  return fd;
}

/* The seed needs no sync, since every launch gets a new one. Its access time is set back, to show whether the program reads it. */
static bool copy_spare(const struct run_file *b, int spare, int64_t bytes) {
  struct stat info;
  int output = open(b->aside, O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  int seed = kdg_create_like(b->place, !fstat(output, &info) && kedge_is_own(&info, b->place) ? output : -1);
  kdg_close(&output);
  if (seed < 0) return false;
  bool copied = kdg_copy_bytes(spare, 0, bytes, seed, 0);
  if (!lstat(b->seed_note, &info)) futimens(seed, (struct timespec[]){{.tv_sec = info.st_mtime - 2 * UNREAD_AGE_S}, {.tv_nsec = UTIME_OMIT}});
  if (!close(seed) && copied) return true;
  int error = errno;
  return unlink(b->place), errno = error, false;
}

/* The note comes first, so that no seed can pass for the program's own rows. It says 0 if the restore may find rows, and the file has none. */
int kdg_seed_launch(const struct run_file *b, bool resumed, bool rowless, char *text) {
  char number[SEED_NOTE_BYTES];
  struct stat info = {0};
  int spare = open_spare(b, &info), code = KEDGE_OK;
  int64_t bytes = resumed && !rowless ? info.st_size : 0;
  snprintf(number, sizeof number, "%" PRId64, bytes);
  if ((resumed || info.st_size) && !is_bare(b)) {
    if (!symlink(number, b->seed_note) && (!bytes || copy_spare(b, spare, bytes))) code = bytes ? SEEDED : KEDGE_OK;
    else code = kdg_say(text, KEDGE_ESYSTEM, "cannot copy the %" PRId64 " saved bytes of the output \"%s\" for the launch: %s; make room for them, "
                        "or mend its file system", bytes, b->name, kdg_strerror(errno));
  }
  kdg_close(&spare);
  return code;
}

/* The program may have looked at the file before its restore, to decide on a header. The next launch's seed is this run's spare. */
bool kdg_was_misled(const struct run_file *b) { return b->seed != NO_SEED && (b->seed > 0) != (b->feed.base > 0); }

int kdg_refuse_misled(const struct run_file *b, char *text) {
  kdg_say(text, KEDGE_EUNSAFE, "the launch's file for --output \"%s\" began with %s, and the checkpoint has %s; run the job again",
          b->name, b->seed ? "rows" : "no rows", b->seed ? "none" : "some");
  return kdg_ask_for_relaunch(text), KEDGE_EUNSAFE;
}

/* A file that is missing comes by way of the run's own directory, and any other is checked once it is open.
 * So a stale rank cannot reach a later launch's. */
static int open_to_match(const struct run_file *b, int own) {
  char staged[RUN_FILE_PATH_BYTES];
  struct stat info;
  if (b->feed.seen.bytes == NO_OUTPUT) {
    kdg_close(&(int){kdg_create_like(kdg_run_entry(b, b->run, ".ranks/seed", staged), own)});
    bool linked = !link(staged, b->place);
    if (unlink(staged) || !linked) return -1;
  }
  int fd = kdg_quietly(open(b->place, O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (fd >= 0 && (fstat(fd, &info) || !kdg_is_fed_file(b, &info))) kdg_close(&fd), errno = ESTALE;
  return fd;
}

/* A descriptor that Kedge cannot move would write at its old offset. */
static bool may_change_file(const struct run_file *b) {
  return !kdg_is_printed_to(b->place) && (b->seekable || b->unit != NO_UNIT || !kdg_is_open_here(b->place, OPEN_TO_OVERWRITE));
}

/* The spare can be of a later checkpoint than the one that is restored, or after a rollback of other work. Only what differs is copied. */
static int match_feed(struct run_file *b, char *text) {
  const int64_t bytes = b->feed.skipped, saved = b->feed.base;
  if (!b->fed || !b->t.live || !saved || (bytes ? bytes != b->seed : is_bare(b)) || !may_change_file(b)) return KEDGE_OK;
  int own = open(b->file, O_RDONLY | O_CLOEXEC), fd = own < 0 ? -1 : open_to_match(b, own);
  int64_t common = kdg_common_bytes(fd, own, bytes);
  int code = fd < 0 ? kdg_output_error(text, "fill", b->name) : KEDGE_OK;
  if (!code && common < bytes && common < saved) code = kdg_keep_rest(b->name, fd, kdg_start_of_news(common, saved), 0, text);
  bool matches = common == bytes && bytes == saved;
  if (!code && !matches && (ftruncate(fd, common) || !kdg_copy_bytes(own, common, saved, fd, common) || fdatasync(fd)))
    code = kdg_output_error(text, "fill", b->name);
  kdg_close(&own), kdg_close(&fd);
  return code || matches ? code : kdg_restart_feed(b, text);
}

int kdg_match_feed(struct run_file *b, char *text) {
  int code = kdg_suspend_trial(b, text);
  if (!code) code = match_feed(b, text);
  return code || !b->fed || !b->t.live ? code : kdg_begin_trial(b, text);
}

/* Through a socket, since to touch a page past a file's end would kill the program, and trial.c would count a write to a pipe. */
static bool copy_word(void *to, const void *from) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, ends)) return false;
  bool copied = send(ends[1], from, sizeof(uint64_t), 0) > 0 && read(ends[0], to, sizeof(uint64_t)) > 0;
  int error = errno;
  return close(ends[0]), close(ends[1]), errno = error, copied;
}

void kdg_drop_sign(struct feed *f) {
  if (f->sign) munmap(f->sign, kdg_page());
  if (f->first_sign) munmap(f->first_sign, kdg_page());
  f->sign = f->first_sign = NULL;
}

/* The kernel drops a private copy of a page that is cut from its file, even if the same bytes are then written again. */
static bool sign_page(const struct feed *f, int fd, uint64_t offset, void **sign) {
  void *page = mmap(NULL, kdg_page(), PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, (off_t)kdg_down(offset, kdg_page()));
  *sign = page == MAP_FAILED ? NULL : page;
  return *sign && copy_word(*sign, &f->sign_value);
}

static bool was_cut(const struct feed *f, const void *sign) {
  uint64_t value;
  return copy_word(&value, sign) ? value != f->sign_value : errno == EFAULT;
}

bool kdg_set_sign(struct feed *f, int fd) {
  f->sign_value = kdg_random();
  return sign_page(f, fd, 0, &f->first_sign) && sign_page(f, fd, (uint64_t)f->skipped - 1, &f->sign);
}

/* The page does not show rows that were written over their equals, but then the file has changed and has not grown. */
bool kdg_was_begun_anew(const struct feed *f, const struct stat *info) {
  if (!f->sign) return false;
  bool touched = info->st_mtim.tv_sec != f->modified.tv_sec || info->st_mtim.tv_nsec != f->modified.tv_nsec;
  return (touched && info->st_size == f->skipped && f->skipped == f->base) || was_cut(f, f->sign);
}

static bool shows_read(const struct run_file *b, const struct stat *info) {
  struct stat note;
  return lstat(b->seed_note, &note) || info->st_atime > note.st_mtime - UNREAD_AGE_S;
}

/* Kedge then reads the seed itself, since some file systems record no reads, and sets the time back. */
bool kdg_is_unread(const struct run_file *b, const struct stat *info) {
  struct stat now;
  if (shows_read(b, info)) return false;
  int fd = open(kdg_written_file(b), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  bool recorded = fd >= 0 && read(fd, &(char){0}, 1) >= 0 && !fstat(fd, &now) && now.st_atime > info->st_atime;
  if (recorded) futimens(fd, (struct timespec[]){info->st_atim, {.tv_nsec = UTIME_OMIT}});
  kdg_close(&fd);
  return recorded;
}

/* A formatted unit ends its file after whatever it writes, so no saved row follows a new first line. */
static bool has_new_first_line(const struct run_file *b) {
  char line[SHORT_SEED_BYTES];
  int own = b->unit == FORMATTED_UNIT ? open(b->file, O_RDONLY | O_CLOEXEC) : -1;
  ssize_t bytes = own < 0 ? 0 : pread(own, line, kdg_min(sizeof line, (uint64_t)b->feed.base), 0);
  const char *end = bytes > 0 ? memchr(line, '\n', (size_t)bytes) : NULL;
  bool is_new = end && kdg_common_bytes(b->feed.fd, own, end - line + 1) <= end - line;
  kdg_close(&own);
  return is_new;
}

/* A program that has dropped all the saved rows without reading them cannot have copied any. */
bool kdg_has_only_new_rows(const struct run_file *b, const struct stat *info) {
  const struct feed *f = &b->feed;
  if (!f->first_sign || f->taken != f->skipped || b->heard.other_write) return false;
  return (was_cut(f, f->first_sign) || (!b->masked && has_new_first_line(b))) && kdg_is_unread(b, info);
}

/* Its first rows cannot be told from saved ones that it has copied, so this launch saves nothing. The new file keeps what it wrote, for kdg_check_no_header. */
int kdg_make_bare(const struct run_file *b, char *text) {
  char bare[RUN_FILE_PATH_BYTES];
  int fd = kdg_create_like(kdg_name_beside(b, "bare", bare), -1);
  if (fd < 0) return KEDGE_OK;
  off_t bytes = b->feed.fd < 0 ? -1 : lseek(b->feed.fd, 0, SEEK_END);
  bool kept = bytes ? bytes < 0 || kdg_copy_bytes(b->feed.fd, 0, bytes, fd, 0) : !ftruncate(fd, 1); /* an empty file says that nothing is known */
  if (!kept && ftruncate(fd, 0)) unlink(bare);
  close(fd), kdg_sync_directory(bare);
  kdg_say(text, KEDGE_EUNSAFE, "the program may have rewritten the saved rows of --output \"%s\" after its restore; run the job again. While %s exists, "
          "each launch begins without that file, and all that the program then writes is added, even a header", b->name, bare);
  return kdg_ask_for_relaunch(text), KEDGE_EUNSAFE;
}

static bool holds_text(int fd, const char *wanted, size_t bytes) {
  char block[16 * SHORT_SEED_BYTES];
  for (ssize_t got, at = 0; (got = pread(fd, block, sizeof block, at)) >= (ssize_t)bytes; at += got - (ssize_t)bytes + 1)
    if (memmem(block, (size_t)got, wanted, bytes)) return true;
  return false;
}

/* The launch that made NAME.kedge-bare computed the same steps, and had the saved rows. This one has a header for a missing file
 * if it begins as the output does, and that launch wrote whatever follows, but not after the same beginning. */
int kdg_check_no_header(const struct run_file *b, char *text) {
  char bare[RUN_FILE_PATH_BYTES], now[SHORT_SEED_BYTES], saved[SHORT_SEED_BYTES];
  const struct feed *f = &b->feed;
  if (b->seed != NO_SEED || !f->base || f->taken != f->skipped) return KEDGE_OK;
  ssize_t bytes = pread(f->fd, now, sizeof now, f->skipped), common = 0;
  int seeded = bytes > 0 ? kedge_open_note(kdg_name_beside(b, "bare", bare), O_RDWR) : -1, own = seeded < 0 ? -1 : open(b->file, O_RDONLY | O_CLOEXEC);
  if (seeded < 0) return KEDGE_OK;
  for (ssize_t most = pread(own, saved, kdg_min((uint64_t)bytes, (uint64_t)f->base), 0); common < most && now[common] == saved[common];) common++;
  size_t rest = kdg_min((uint64_t)(bytes - common), PROBE_BYTES);
  int code = KEDGE_OK;
  if (common && lseek(seeded, 0, SEEK_END) > 0 && (!rest || holds_text(seeded, now + common, rest)) && !holds_text(seeded, now, (size_t)common + rest))
    code = kdg_say(text, KEDGE_EUNSAFE, "the program rewrites --output \"%s\" after its restore, and writes a header if that file is missing, which would come again at each launch; "
                   "have it append to the file, or write the header only on its first run, and delete %s", b->name, bare);
  else if (lseek(seeded, 0, SEEK_END) > 0 && ftruncate(seeded, 0)) code = kdg_output_error(text, "note the trial of", b->name);
  kdg_close(&seeded), kdg_close(&own);
  return code;
}
