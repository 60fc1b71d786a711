/* Who has changed a checkpoint's file at its own path. A program may write there without a word to the library, so only
 * a change between two runs is the user's edit. A note beside the files has a line for each run, the latest last:
 *
 *   LAUNCHER LAUNCH BEGAN_NS ENDED_NS VOUCHED
 *
 * The first two are the hash of the name of its `kedge run`, and the number of its launch, or 0. The times are those that the file
 * system gave the note. ENDED_NS is 0 unless the process finalized the library or MPI, and then exited. VOUCHED is 1 if the user told
 * the run to take the files as they were. See journal/scr-loose-routes.md. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <libgen.h>
#include <limits.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "dropin.h"

enum { MOST_RUNS = 1024 };

struct run {
  uint64_t launcher, launch;
  int64_t began_ns, ended_ns;
  int vouched;
};

struct runs {
  int count;
  struct run at[MOST_RUNS];
};

static struct runs known; /* the last is this one, unless the note cannot be written */
static struct {
  char path[PATH_MAX];
  pid_t process; /* which has written its line */
  bool finalized;
} note;

/* The launches of one `kedge run` are named launch-NAME-N. See internal/base/rankenv. */
static struct run this_run(void) {
  static const char *const variables[] = {"KEDGE_LAUNCHED", "KEDGE_RUN"};
  char name[128];
  unsigned launch = 0;
  for (size_t i = 0; i < sizeof variables / sizeof *variables; i++)
    if (getenv(variables[i]) && sscanf(getenv(variables[i]), "launch-%127[^-]-%u", name, &launch) >= 1)
      return (struct run){.launcher = hash_of(name), .launch = launch};
  return (struct run){0};
}

uint64_t runs_launcher(void) { return this_run().launcher; }

static bool is_relaunch(const struct run *run, const struct run *next) {
  return run->launcher && run->launcher == next->launcher && run->launch != next->launch;
}

static void append(struct runs *runs, struct run run) {
  if (runs->count == MOST_RUNS) memmove(runs->at, runs->at + 1, (size_t)--runs->count * sizeof run);
  runs->at[runs->count++] = run;
}

static bool read_runs(struct runs *runs) {
  runs->count = 0;
  FILE *file = dropin_open_note(note.path);
  if (!file && errno == EPERM) return append(runs, (struct run){0}), true; /* so any change is in doubt */
  if (!file) return errno == ENOENT || dropin_fail("read %s: %m", note.path);
  for (struct run r; fscanf(file, "%" SCNx64 " %" SCNu64 " %" SCNd64 " %" SCNd64 " %d", &r.launcher, &r.launch, &r.began_ns, &r.ended_ns, &r.vouched) == 5;)
    append(runs, r);
  bool ok = !ferror(file) || dropin_fail("read %s: %m", note.path);
  fclose(file);
  return ok;
}

static bool write_runs(const struct runs *runs) {
  char *text = NULL;
  size_t bytes;
  FILE *out = open_memstream(&text, &bytes);
  if (!out) return dropin_no_memory();
  for (const struct run *r = runs->at; r < runs->at + runs->count; r++)
    fprintf(out, "%" PRIx64 " %" PRIu64 " %" PRId64 " %" PRId64 " %d\n", r->launcher, r->launch, r->began_ns, r->ended_ns, r->vouched);
  bool ok = (fclose(out) == 0 || dropin_no_memory()) && dropin_write_note(note.path, (unsigned)getpid(), text, bytes);
  free(text);
  return ok;
}

static bool read_clock(int64_t *now_ns) {
  struct stat info;
  if (utimensat(AT_FDCWD, note.path, NULL, 0) != 0 || stat(note.path, &info) != 0) return dropin_fail("touch %s: %m", note.path);
  *now_ns = dropin_mtime_ns(&info);
  return true;
}

/* Some programs write their last dump after they have finalized. A rank that exits without that may leave others writing. */
__attribute__((destructor)) static void note_end(void) {
  static struct runs now;
  int mpi_is_over = 0;
  MPI_Finalized(&mpi_is_over);
  if (note.process != getpid() || !(note.finalized || mpi_is_over) || access(note.path, F_OK) != 0 || !read_runs(&now) || !now.count) return;
  struct run *last = &now.at[now.count - 1];
  bool is_latest = last->began_ns == known.at[known.count - 1].began_ns;
  if (is_latest && read_clock(&last->ended_ns) && write_runs(&now)) outwait_stamp(last->ended_ns);
}

bool runs_begin(const char *path) {
  char directory[PATH_MAX];
  if (note.process == getpid() && !strcmp(path, note.path)) return note.finalized = false, true;
  note_end();
  note = (__typeof__(note)){0};
  snprintf(note.path, sizeof note.path, "%s", path);
  if (!read_runs(&known)) return false;
  struct run run = this_run();
  if (access(dirname(strcpy(directory, note.path)), W_OK) != 0) return run.began_ns = INT64_MAX, append(&known, run), true;
  bool follows_crash = known.count && !known.at[known.count - 1].ended_ns && is_relaunch(&known.at[known.count - 1], &run);
  bool is_new = !known.count || !known.at[known.count - 1].began_ns;
  if ((is_new && !write_runs(&known)) || !read_clock(&run.began_ns)) return false;
  append(&known, run);
  if (!write_runs(&known)) return false;
  note.process = getpid();
  if (!follows_crash) outwait_stamp(run.began_ns);
  return true;
}

void runs_finalize(void) { note.finalized = true; }

bool runs_vouch(void) { return note.process != getpid() || (known.at[known.count - 1].vouched = 1, write_runs(&known)); }

void runs_share(void) {
  MPI_Bcast(&known.count, 1, MPI_INT, 0, dropin.comm);
  MPI_Bcast(known.at, known.count * (int)sizeof *known.at, MPI_BYTE, 0, dropin.comm);
}

enum author runs_author(const struct stat *info) {
  /* A program can set a file's time, but not that of its last change. */
  int64_t changed_ns = info->st_ctim.tv_sec * SECOND_NS + info->st_ctim.tv_nsec;
  int64_t written_ns = dropin_mtime_ns(info) < changed_ns ? dropin_mtime_ns(info) : changed_ns;
  int begun = known.count;
  while (begun && known.at[begun - 1].began_ns >= written_ns) begun--;
  if (!begun) return THE_USER;
  if (begun == known.count) return THE_JOB;
  const struct run *run = &known.at[begun - 1];
  bool relaunched = is_relaunch(run, run + 1);
  if (!run->ended_ns && relaunched && changed_ns <= run[1].began_ns) return THE_JOB;
  for (const struct run *later = run + 1; later < known.at + known.count; later++)
    if (later->vouched && changed_ns <= later->began_ns) return THE_USER;
  if (!run->ended_ns) return EITHER;
  if (written_ns > run->ended_ns) return relaunched ? EITHER : THE_USER;
  return changed_ns <= run->ended_ns ? AN_ENDED_RUN : EITHER;
}
