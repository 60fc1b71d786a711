/* A launch's file of --output begins with the saved rows, unless NAME.kedge-bare says that the program begins it itself. */
#include "private.h"

#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/xattr.h>

static bool is_bare(const struct run_file *b) {
  char bare[RUN_FILE_PATH_BYTES];
  struct stat info;
  bool found;
  return kdg_look_surely(kdg_name_beside(b, "bare", bare), &found, &info) && found && kdg_is_own(&info, bare);
}

static bool copy_whole(int from, int to) {
  struct stat info;
  return !fstat(from, &info) && kdg_copy_bytes(from, 0, info.st_size, to, 0) && !fdatasync(to);
}

/* For `kedge run`, once the output is aside. */
int kdg_seed_launch(const struct run_file *b, char *text) {
  char run[RUN_DIGITS + 1], spare[RUN_FILE_PATH_BYTES];
  struct stat info;
  int from = is_bare(b) || kdg_has_fresh_seed(b) ? -1 : open(kdg_linked_run(b, b->aside, run) ? kdg_run_entry(b, run, ".spare", spare) : kdg_name_left_spare(b, spare), O_RDONLY | O_NOFOLLOW | O_CLOEXEC);
  if (from < 0 || fstat(from, &info) || !info.st_size || !kdg_is_own(&info, b->place) || access(b->aside, F_OK)) return kdg_close(&from), KEDGE_OK;
  int like = open(b->aside, O_RDONLY | O_CLOEXEC), to = kdg_create_like(b->place, like);
  int code = to >= 0 && copy_whole(from, to) ? KEDGE_OK : kdg_output_error(text, "copy", b->name);
  fsetxattr(to, "user.kedge.seed", &info.st_size, sizeof info.st_size, 0); /* a link would serve where there are no attributes */
  kdg_close(&like), kdg_close(&from), kdg_close(&to);
  return code;
}

/* The kernel drops a private page of a file that is emptied, whatever is then written to it. */
static void arm_sign(struct run_file *b) {
  int fd = open(b->place, O_RDONLY | O_CLOEXEC);
  int64_t at = b->feed.skipped - 1, page = (int64_t)kdg_page();
  char *mapped = at < 0 ? MAP_FAILED : mmap(NULL, (size_t)page, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, at / page * page);
  b->feed.sign = mapped == MAP_FAILED ? NULL : mapped + at % page;
  if (b->feed.sign) b->feed.sign_value = *b->feed.sign = (char)~*b->feed.sign;
  kdg_close(&fd);
}

bool kdg_was_emptied(const struct feed *f) {
  char now;
  return f->sign && (process_vm_readv(getpid(), &(struct iovec){&now, 1}, 1, &(struct iovec){f->sign, 1}, 1, 0) != 1 || now != f->sign_value);
}

/* The program has shown that it begins the file itself. `kedge run` ends the launch, and counts no crash. */
void kdg_note_bare(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES], first[RUN_FILE_PATH_BYTES], text[32];
  kdg_close(&(int){kdg_create_like(kdg_name_beside(b, "bare", path), -1)}), kdg_sync_directory(path);
  if (b->rank == NO_RANK || !kdg_first_given(first) || !kdg_env("KEDGE_LAUNCH")) return;
  snprintf(text, sizeof text, "%d refused", atoi(kdg_env("KEDGE_LAUNCH")));
  if (!symlink(text, kdg_name_word(first, "lesson", path))) kdg_sync_directory(path);
}

/* A seed that no launch has used stays, since a node may remember its name. */
bool kdg_has_fresh_seed(const struct run_file *b) {
  char run[RUN_DIGITS + 1], note[RUN_FILE_PATH_BYTES];
  struct stat info;
  int64_t seeded = -1;
  if (is_bare(b) || getxattr(b->place, "user.kedge.seed", &seeded, sizeof seeded) < 0 || stat(b->place, &info) || info.st_size != seeded) return false;
  return !access(b->aside, F_OK) && (!kdg_linked_run(b, b->aside, run) || lstat(kdg_run_entry(b, run, ".fed", note), &info));
}

/* A program that has emptied the file as it started gets the rows again. */
int kdg_prime_feed(struct run_file *b, char *text) {
  struct stat info;
  if (!b->fed || !b->t.live || !b->feed.base || is_bare(b) || kdg_is_printed_to(b->place)) return KEDGE_OK;
  if (!b->feed.skipped) {
    int own = open(b->file, O_RDONLY | O_CLOEXEC), fd = b->feed.seen.bytes == NO_OUTPUT ? kdg_create_like(b->place, own) : open(b->place, O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC);
    bool done = !fstat(fd, &info) && kdg_is_fed_file(b, &info) && copy_whole(own, fd);
    kdg_close(&own), kdg_close(&fd);
    int code = done ? kdg_restart_feed(b, text) : kdg_output_error(text, "fill", b->name);
    if (code) return code;
  }
  b->feed.primer = b->feed.skipped;
  return arm_sign(b), KEDGE_OK;
}
