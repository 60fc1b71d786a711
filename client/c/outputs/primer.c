/* Keeps a resumed program from writing its header again because its file of --output is empty.
 *
 * That file gets a primer: the output's header, with a space at its end. The space tells it from anything that the program writes itself, on
 * any file system. If a program cannot bear a primer, NAME.kedge-bare says so. That is a plain file if it is known, and a link if it is only
 * SUSPECTED, or if the primer is being RETRIED. See journal/priming-a-launchs-file.md. */
#include "private.h"

enum { HEADER_BYTES = 256 << 10, SEARCHED_BYTES = 1 << 20, TELLING_BYTES = 4, LINK_TEXT_BYTES = 32 };

#define SUSPECTED "suspected"
#define RETRIED "retried"
#define BLANKS " \t\r\n"
#define RULER_MARKS "-=*#_~+|%!."
#define NUMBER_MARKS " \t+-."
#define DECIMAL_DIGITS "0123456789"

static bool begins_with_number(const char *line) { return strspn(line + strspn(line, NUMBER_MARKS), DECIMAL_DIGITS); }

static bool differ_only_in_numbers(const char *a, const char *b) {
  for (;; a++, b++) {
    a += strspn(a, NUMBER_MARKS DECIMAL_DIGITS), b += strspn(b, NUMBER_MARKS DECIMAL_DIGITS);
    if (*a != *b || *a == '\n') return *a == *b;
  }
}

/* A wrong answer here only gives a needless primer, or none. A frame's first line comes again after the numbers, and a ruler before them. */
static bool is_header(const char *rows, size_t bytes) {
  bool numbers = false;
  if (begins_with_number(rows) || (differ_only_in_numbers(rows, rows + bytes) && !begins_with_number(rows + bytes))) return false;
  for (const char *end = rows + bytes - 1; end; end = strchr(end + 1, '\n'))
    if ((numbers |= begins_with_number(end + 1)) && !strncmp(end + 1, rows, bytes)) return false;
  return true;
}

static char *skip_lines_of(char *rows, const char *marks) {
  char *end = memrchr(rows, '\n', strspn(rows, marks));
  return end ? end + 1 : rows;
}

/* Whether rows of numbers follow a line, and nothing like it comes among them. */
static bool is_only_above_numbers(const char *line) {
  bool numbers = false;
  for (const char *end = strchr(line, '\n'); end; end = strchr(end + 1, '\n'))
    if (begins_with_number(end + 1)) numbers = true;
    else if (numbers && differ_only_in_numbers(line, end + 1)) return false;
  return numbers && !begins_with_number(line);
}

/* Gives the end of the line that shows a header, or NULL. That may be one of a numbered list, or follow a ruler that the rows have too. */
static char *find_header(char *rows) {
  char *first = skip_lines_of(rows, BLANKS), *end = strchr(first, '\n');
  if (!end || is_header(first, (size_t)(end + 1 - first))) return end;
  first = skip_lines_of(first, BLANKS RULER_MARKS);
  return is_only_above_numbers(first) ? strchr(first, '\n') : NULL;
}

static bool are_lines_of_text(const char *rows, ssize_t bytes) {
  for (ssize_t i = 0; i < bytes; i++)
    if ((unsigned char)rows[i] < ' ' && (!rows[i] || !strchr("\a\b\t\n\v\f\r\033", rows[i]))) return false;
  return bytes > 0;
}

char *kdg_read_primer(const char *file) {
  char *rows = calloc(1, SEARCHED_BYTES + 1);
  int fd = open(file, O_RDONLY | O_CLOEXEC);
  char *end = rows && are_lines_of_text(rows, read(fd, rows, SEARCHED_BYTES)) ? find_header(rows) : NULL;
  kdg_close(&fd);
  if (!end || end - rows > HEADER_BYTES) return free(rows), NULL;
  bool returns = end[-1] == '\r';
  strcpy(end - returns, returns ? " \r\n" : " \n");
  return rows;
}

static bool begins_with_text(int fd, const char *text, size_t bytes) {
  char *start = malloc(bytes + 1);
  bool same = start && pread(fd, start, bytes, 0) == (ssize_t)bytes && !memcmp(start, text, bytes);
  free(start);
  return same;
}

int64_t kdg_primer_bytes(int fd, const char *file) {
  char *primer = fd < 0 ? NULL : kdg_read_primer(file);
  size_t bytes = primer && begins_with_text(fd, primer, strlen(primer)) ? strlen(primer) : 0;
  free(primer);
  return (int64_t)bytes;
}

static bool begins_with_header(int fd, const char *file) {
  char *primer = kdg_read_primer(file), next[3] = "";
  off_t bytes = primer ? strrchr(primer, ' ') - primer : 0;
  bool same = primer && begins_with_text(fd, primer, (size_t)bytes) && pread(fd, next, 2, bytes) >= 0 && strchr("\r\n", next[*next == ' ']);
  free(primer);
  return same;
}

static bool begins_like_primer(int fd, int64_t bytes, const char *file) {
  char *primer = kdg_read_primer(file);
  bool same = primer && begins_with_text(fd, primer, kdg_min(kdg_min(strspn(primer, BLANKS) + TELLING_BYTES, (uint64_t)(strrchr(primer, ' ') - primer)), (uint64_t)bytes));
  free(primer);
  return same;
}

/* For a frame that is longer than what is_header sees. */
static bool begins_later_frame(const char *file, char *primer) {
  const char *above = memrchr(primer, '\n', strlen(primer) - 1), *line = above ? above + 1 : primer;
  char *rows = malloc(SEARCHED_BYTES), *wanted = malloc(strlen(line) + 1);
  int fd = rows && wanted ? open(file, O_RDONLY | O_CLOEXEC) : -1;
  bool found = false;
  if (fd >= 0) sprintf(wanted, "\n%.*s%s", (int)(strrchr(line, ' ') - line), line, strrchr(line, ' ') + 1);
  for (ssize_t at = SEARCHED_BYTES / 2, got; !found && fd >= 0 && (got = pread(fd, rows, SEARCHED_BYTES, at)) > 0; at += SEARCHED_BYTES - (ssize_t)strlen(wanted))
    found = memmem(rows, (size_t)got, wanted, strlen(wanted));
  kdg_close(&fd), free(rows), free(wanted);
  return found;
}

static bool is_link_to(const char *link, const char *word) {
  char text[LINK_TEXT_BYTES] = "";
  return readlink(link, text, sizeof text - 1) > 0 && !strcmp(text, word);
}

static void make_bare_for_good(const char *bare) {
  if (is_link_to(bare, RETRIED)) unlink(bare);
  kdg_close(&(int){kdg_create_like(bare, -1)}), kdg_sync_directory(bare);
}

/* Tells `kedge run` that NAME.kedge-bare has changed, so that it counts no crash, and ends a launch whose rows are refused.
 * It looks beside the job's first output alone. */
static void leave_lesson(bool refused) {
  char first[BERTH_PATH_BYTES], link[BERTH_PATH_BYTES], text[LINK_TEXT_BYTES];
  if (!kdg_first_given(first) || !kdg_env("KEDGE_LAUNCH")) return;
  snprintf(text, sizeof text, "%d %s", atoi(kdg_env("KEDGE_LAUNCH")), refused ? "refused" : "failed");
  if (is_link_to(kdg_name_word(first, "lesson", link), text)) return;
  if (refused) unlink(link);
  if (!symlink(text, link)) kdg_sync_directory(link);
}

/* It is never freed, since the process may exit at any time. */
struct primer_trial {
  _Atomic bool over, closed;
  pid_t process;
  off_t bytes;
  char place[BERTH_PATH_BYTES], bare[BERTH_PATH_BYTES];
};

/* The program may insist on a new file, or look for more rows in this one. */
static void suspect_primer(int status, void *trial) {
  const struct primer_trial *t = trial;
  struct stat info;
  if ((!status && t->closed) || t->over || t->process != getpid() || (!stat(t->place, &info) && info.st_size > t->bytes)) return;
  if (is_link_to(t->bare, RETRIED)) make_bare_for_good(t->bare);
  else if (!symlink(SUSPECTED, t->bare)) kdg_sync_directory(t->bare);
  else return;
  leave_lesson(false);
}

static void begin_primer_trial(struct berth *b, const char *primer) {
  if (b->trial) b->trial->over = true;
  if (!(b->trial = calloc(1, sizeof *b->trial))) return;
  b->trial->process = getpid(), b->trial->bytes = (off_t)strlen(primer);
  strcpy(b->trial->place, b->place), kdg_name_beside(b, "bare", b->trial->bare);
  on_exit(suspect_primer, b->trial);
}

void kdg_note_primed_close(const struct berth *b) {
  if (b->trial) b->trial->closed = true;
}

void kdg_end_primer_trial(const struct berth *b) {
  if (!b->trial || b->trial->over) return;
  b->trial->over = true;
  if (is_link_to(b->trial->bare, RETRIED)) unlink(b->trial->bare);
}

static bool write_and_close(int fd, const char *primer) {
  bool written = write(fd, primer, strlen(primer)) == (ssize_t)strlen(primer) && !fdatasync(fd);
  if (!written && ftruncate(fd, 0)) errno = EIO; /* what stays comes before the restore */
  return !close(fd) && written;
}

/* It comes by way of the run's own directory, so that a stale rank cannot bring one. */
static bool make_primed_file(const struct berth *b, const char *primer) {
  char staged[BERTH_PATH_BYTES];
  int own = open(b->file, O_RDONLY | O_CLOEXEC), fd = kdg_create_like(kdg_run_entry(b, b->run, ".ranks/primed", staged), own);
  bool made = fd >= 0 && write_and_close(fd, primer) && !link(staged, b->place);
  unlink(staged), kdg_close(&own);
  return made;
}

/* The file is opened before it is checked, so that a stale rank cannot reach a later launch's. */
static void prime_empty_file(const struct berth *b, const char *primer) {
  struct stat info;
  int fd = open(b->place, O_WRONLY | O_APPEND | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
  if (!fstat(fd, &info) && !info.st_size && kdg_is_fed_file(b, &info)) write_and_close(fd, primer);
  else kdg_close(&fd);
}

char *kdg_offer_primer(struct berth *b) {
  char bare[BERTH_PATH_BYTES];
  struct stat info;
  bool found = false;
  char *primer = b->fed && b->t.live && !b->feed.skipped && !kdg_is_printed_to(b->place) ? kdg_read_primer(b->file) : NULL;
  if (!primer || begins_later_frame(b->file, primer)) return free(primer), NULL;
  bool known = kdg_look_surely(kdg_name_beside(b, "bare", bare), &found, &info);
  found = found && kdg_is_own(&info, bare) && !is_link_to(bare, RETRIED);
  b->feed.unprimed = !found || S_ISLNK(info.st_mode);
  if (found || !known) return free(primer), NULL;
  begin_primer_trial(b, primer);
  return primer;
}

/* A writer that keeps an offset of its own would write over the primer. If that cannot be written, the feed stays unprimed. */
int kdg_prime_feed(struct berth *b, char *text) {
  char *primer = b->fed && (b->seekable || !kdg_is_open_here(b->place, OPEN_TO_OVERWRITE)) ? kdg_offer_primer(b) : NULL;
  if (!primer) return b->feed.unprimed ? kdg_note_feed(b, text) : KEDGE_OK;
  if (b->feed.seen.bytes == NO_OUTPUT) b->feed.made = make_primed_file(b, primer);
  else prime_empty_file(b, primer);
  free(primer);
  return kdg_restart_feed(b, text);
}

static int refuse_second_header(const struct berth *b, char *text) {
  char bare[BERTH_PATH_BYTES];
  if (is_link_to(kdg_name_beside(b, "bare", bare), SUSPECTED) && !unlink(bare) && !symlink(RETRIED, bare)) {
    kdg_sync_directory(bare);
    if (b->rank != NO_RANK) leave_lesson(true);
  }
  return kdg_say(text, KEDGE_EUNSAFE, "the program has written the header of --output \"%s\" again, to this launch's empty file; run the job again, "
                 "and its file will not be empty. If each launch is to write that line, first make the file %s", b->name, bare);
}

static int give_primers_up(const struct berth *b, char *text) {
  char bare[BERTH_PATH_BYTES];
  make_bare_for_good(kdg_name_beside(b, "bare", bare));
  if (b->rank != NO_RANK) leave_lesson(true);
  return kdg_say(text, KEDGE_EUNSAFE, "the program has rewritten the header with which this launch's file for --output \"%s\" began; run the job again, "
                 "and its file will begin empty", b->name);
}

int kdg_judge_primer(const struct berth *b, struct feed *f, int64_t bytes, const char *file, char *text) {
  if (f->unprimed && !f->taken && bytes > 0 && begins_with_header(f->fd, file)) return refuse_second_header(b, text);
  if (!f->primer || f->taken != f->primer) return KEDGE_OK;
  uint64_t sum = bytes < f->primer ? 0 : kdg_sum_of_start(b, f->fd, f->primer);
  if (sum == f->skipped_sum) return KEDGE_OK;
  if (!sum && bytes >= f->primer) return kdg_output_error(text, "read", b->name);
  /* The header, or a part of it, may be there only because the program found one. A shorter row may have been written over it.
   * A program that goes on through the descriptor with which it wrote the whole header begins each launch so, and needs no primer. */
  if (b->open && b->offset == bytes && begins_with_header(f->fd, file) && kdg_is_open_here(b->place, OPEN_TO_OVERWRITE))
    make_bare_for_good(kdg_name_beside(b, "bare", (char[BERTH_PATH_BYTES]){0}));
  else if (bytes > 0 && (begins_like_primer(f->fd, bytes, file) || (bytes == f->primer && !(b->open && b->offset == bytes)))) return give_primers_up(b, text);
  *f = (struct feed){.base = f->base, .seen.inode = f->seen.inode, .running = f->running, .fd = f->fd};
  return KEDGE_OK;
}
