/* Notes beside an output which store and epoch have it, so that another job, or an allocation which cannot reach the store, leaves it alone.
 * A run's link RUN.epoch has the numbers of struct stamp. So has an attribute of its file, which is all that remains once the run has closed. */
#include "run_file.h"

#include <dirent.h>
#include <inttypes.h>
#include <sys/xattr.h>

#define EPOCH_ATTRIBUTE "user.kedge.epoch"
#define TURN_ATTRIBUTE "user.kedge.turn"
#define SHARED_ATTRIBUTE "user.kedge.shared"
#define KEPT_ATTRIBUTE "user.kedge.kept"
#define UNGUARDED_ATTRIBUTE "user.kedge.unguarded" /* in place of the last, which may be another job's */
#define THREE_NUMBERS "%" PRIu64 " %" PRIu64 " %" PRIu64

enum { STAMP_BYTES = 72 };

/* Release 0.5.0 wrote only the epoch. */
static struct stamp parse_stamp(const char *text) {
  struct stamp s = {0};
  sscanf(text, THREE_NUMBERS, &s.epoch, &s.store, &s.begun_after);
  return s;
}

/* As setxattr, which needs the right to write. The program may have taken that from its file. */
static int set_attribute(const char *file, const char *name, const char *text) {
  struct stat info;
  int failed = setxattr(file, name, text, strlen(text), 0);
  if (!failed || errno != EACCES || stat(file, &info) || chmod(file, info.st_mode | S_IWUSR)) return failed;
  failed = setxattr(file, name, text, strlen(text), 0);
  return chmod(file, info.st_mode & ~(mode_t)S_IWUSR) ? -1 : failed;
}

bool kdg_stamp_run(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES], text[STAMP_BYTES];
  snprintf(text, sizeof text, THREE_NUMBERS, b->stamp.epoch, b->stamp.store, b->t.filled && b->t.mark.bytes != NO_OUTPUT ? b->t.begun_after : b->stamp.begun_after);
  if (symlink(text, kdg_run_entry(b, b->run, ".epoch", path)) && errno != EEXIST) return false;
  return !b->t.keeper || !set_attribute(b->file, EPOCH_ATTRIBUTE, text) || errno == ENOTSUP || errno == ENOENT; /* a later step tells of an eviction */
}

void kdg_raise_stamp(const char *file, struct stamp run) {
  char text[STAMP_BYTES] = "";
  if (getxattr(file, EPOCH_ATTRIBUTE, text, sizeof text - 1) < 0) return;
  struct stamp old = parse_stamp(text);
  if (old.store != run.store || old.epoch >= run.epoch) return;
  snprintf(text, sizeof text, THREE_NUMBERS, run.epoch, old.store, old.begun_after);
  set_attribute(file, EPOCH_ATTRIBUTE, text);
}

bool kdg_read_stamp(int fd, struct stamp *stamp) {
  char text[STAMP_BYTES] = "";
  bool found = fgetxattr(fd, EPOCH_ATTRIBUTE, text, sizeof text - 1) >= 0;
  return *stamp = parse_stamp(text), found;
}

bool kdg_has_stamp(int fd) { return kdg_read_stamp(fd, &(struct stamp){0}); }

bool kdg_copy_stamp(int from, int to) {
  char text[STAMP_BYTES];
  ssize_t bytes = fgetxattr(from, EPOCH_ATTRIBUTE, text, sizeof text);
  return bytes < 0 ? errno == ENODATA || errno == ENOTSUP : !fsetxattr(to, EPOCH_ATTRIBUTE, text, (size_t)bytes, 0);
}

/* The epochs of two stores have no order. */
static void add_claim(struct claims *c, uint64_t store, const char *text) {
  struct stamp s = parse_stamp(text);
  bool other = store && s.store && s.store != store;
  c->latest = kdg_max(c->latest, other ? ANY_EPOCH : s.epoch), c->others |= other, c->own |= !other;
}

static void add_claims_of_runs(const struct run_file *b, uint64_t store, struct claims *c) {
  DIR *home = opendir(b->home);
  if (!home && errno != ENOENT) c->latest = ANY_EPOCH;
  for (const struct dirent *e; home && (e = readdir(home));) {
    char text[STAMP_BYTES] = "";
    if (strlen(e->d_name) < RUN_DIGITS || strcmp(e->d_name + RUN_DIGITS, ".epoch")) continue;
    if (readlinkat(dirfd(home), e->d_name, text, sizeof text - 1) > 0) add_claim(c, store, text);
    else if (errno != ENOENT) c->latest = ANY_EPOCH;
  }
  if (home) closedir(home);
}

/* While a version is aside, the name may have a file of the program's own. A file with no stamp may be a copy of anyone's. */
static void add_claim_of_finished_file(const struct run_file *b, uint64_t store, struct claims *c) {
  char text[STAMP_BYTES] = "";
  struct stat info;
  bool found;
  const char *name = b->aside;
  bool known = kdg_look_surely(name, &found, &info) && (found || b->fed || kdg_look_surely(name = b->place, &found, &info));
  if (known && (!found || !S_ISREG(info.st_mode))) return;
  if (known && getxattr(name, EPOCH_ATTRIBUTE, text, sizeof text - 1) >= 0) add_claim(c, store, text);
  else c->latest = ANY_EPOCH;
}

/* The runs come first, since one may close meanwhile. */
struct claims kdg_read_claims(const struct run_file *b, uint64_t store) {
  struct claims c = {0};
  add_claims_of_runs(b, store, &c);
  add_claim_of_finished_file(b, store, &c);
  return c;
}

/* Without attributes, the link RUN.turn stays beside the output instead. */
bool kdg_stamp_turn(const struct run_file *b, struct stint now) {
  char path[RUN_FILE_PATH_BYTES], text[STAMP_BYTES];
  snprintf(text, sizeof text, THREE_NUMBERS, now.course, now.calls, now.rank);
  if (!set_attribute(b->file, TURN_ATTRIBUTE, text) || errno == ENOENT) return true;
  return errno == ENOTSUP && (unlink(kdg_run_entry(b, b->run, ".turn", path)), !symlink(text, path) || errno == EEXIST);
}

struct stint kdg_last_turn(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES], text[STAMP_BYTES] = "";
  struct stint last = {0};
  bool found = false;
  bool stamped = getxattr(b->place, TURN_ATTRIBUTE, text, sizeof text - 1) >= 0;
  if (!stamped && errno == ENOTSUP && kdg_look_surely(kdg_run_entry(b, b->run, ".turn", path), &found, &(struct stat){0}) && found) stamped = readlink(path, text, sizeof text - 1) > 0;
  if (stamped) sscanf(text, THREE_NUMBERS, &last.course, &last.calls, &last.rank);
  return last;
}

bool kdg_stamp_shared(const struct run_file *b) { return !set_attribute(b->file, SHARED_ATTRIBUTE, "1") || errno == ENOTSUP || errno == ENOENT; }

bool kdg_is_unshared(int fd) { return fgetxattr(fd, SHARED_ATTRIBUTE, NULL, 0) < 0 && errno == ENODATA; }

/* The attribute's value. */
struct kept_mark {
  uint64_t course;
  struct mark mark;
};

/* It fails without attributes, or if the user has made the file read-only. */
void kdg_stamp_kept(const char *path, uint64_t course, struct mark mark) {
  setxattr(path, mark.held & UNGUARDED ? UNGUARDED_ATTRIBUTE : KEPT_ATTRIBUTE, &(struct kept_mark){course, mark}, sizeof(struct kept_mark), 0);
}

static bool has_kept_mark(const char *path, const char *attribute, uint64_t course, struct mark *mark) {
  struct kept_mark kept;
  if (getxattr(path, attribute, &kept, sizeof kept) != sizeof kept || kept.course != course) return false;
  return *mark = kept.mark, true;
}

bool kdg_is_kept(const char *path, uint64_t course, struct mark *mark) {
  return has_kept_mark(path, KEPT_ATTRIBUTE, course, mark) || has_kept_mark(path, UNGUARDED_ATTRIBUTE, course, mark);
}
