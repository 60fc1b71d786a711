#include <limits.h>
#include <stdarg.h>

#include "dropin.h"
#include "kedge_mpi.h"

/* Attempts have a deadline of their own. This one ends a wait for a cluster that has no leader. */
static const double SAVE_TIMEOUT_S = 3600;

struct dropin dropin;

static enum { NONE_TAKEN, PENDING, SAVED, NOT_SAVED } latest;

static void print(bool name_rank, const char *format, va_list arguments) {
  char text[4096];
  vsnprintf(text, sizeof text, format, arguments);
  if (name_rank)
    fprintf(stderr, "kedge: rank %d: %s\n", dropin.rank, text);
  else if (dropin.rank == 0)
    fprintf(stderr, "kedge: %s\n", text);
}

bool dropin_fail(const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  print(true, format, arguments);
  va_end(arguments);
  return false;
}

bool dropin_tell(const char *format, ...) {
  va_list arguments;
  va_start(arguments, format);
  print(false, format, arguments);
  va_end(arguments);
  return false;
}

bool dropin_ok(int code) {
  if (code == KEDGE_OK) return true;
  bool on_every_rank = code == KEDGE_SKIPPED || code == KEDGE_ELOST || code == KEDGE_EUNREACHABLE || code == KEDGE_EREPLACED;
  return (on_every_rank ? dropin_tell : dropin_fail)("%s", kedge_error(dropin.kedge));
}

bool dropin_everywhere(bool ok) {
  int all = ok;
  if (dropin.comm != MPI_COMM_NULL) MPI_Allreduce(MPI_IN_PLACE, &all, 1, MPI_INT, MPI_LAND, dropin.comm);
  return all;
}

bool dropin_open(MPI_Comm comm) {
  if (dropin.kedge) return dropin_fail("the checkpoint library is already initialized; finalize it first");
  dropin = (struct dropin){.comm = MPI_COMM_NULL};
  latest = NONE_TAKEN;
  int code;
  if (comm == MPI_COMM_NULL) {
    code = kedge_open(&dropin.kedge, NULL);
  } else {
    int started;
    MPI_Initialized(&started);
    if (!started) return dropin_fail("call MPI_Init before you initialize the checkpoint library");
    MPI_Comm_dup(comm, &dropin.comm);
    MPI_Comm_rank(comm, &dropin.rank);
    code = kedge_open_mpi(&dropin.kedge, NULL, dropin.comm);
  }
  if (code == KEDGE_OK) return true;
  dropin_tell("%s", kedge_error(dropin.kedge));
  dropin_close(KEDGE_SAVED);
  return false;
}

bool dropin_is_open(void) { return dropin.kedge || dropin_fail("the checkpoint library is not initialized"); }

bool dropin_close(int level) {
  bool ok =
      dropin_wait(level) || dropin_tell("the run's last checkpoint is not safe; `kedge list` shows what a restart will get");
  ok = kedge_close(dropin.kedge) == KEDGE_OK && ok;
  dropin.kedge = NULL;
  int finalized;
  MPI_Finalized(&finalized);
  if (dropin.comm != MPI_COMM_NULL && !finalized) MPI_Comm_free(&dropin.comm);
  return ok;
}

/* A program that exits without finalizing still expects its last checkpoint to be taken. */
__attribute__((destructor)) static void finish_copies(void) {
  if (dropin.kedge && latest == PENDING) kedge_before_write(dropin.kedge, NULL);
}

int dropin_probe(kedge_info_t *info) {
  int code;
  while ((code = kedge_probe(dropin.kedge, info)) == KEDGE_ELOST) dropin_ok(code);
  if (code < 0) dropin_ok(code);
  static bool told;
  if (code == KEDGE_OK && *kedge_error(dropin.kedge) && !told) told = !dropin_tell("%s", kedge_error(dropin.kedge));
  return code;
}

bool dropin_wait(int level) {
  if (latest == NONE_TAKEN || (latest == SAVED && level == KEDGE_SAVED)) return true;
  if (latest == NOT_SAVED) return false;
  bool ok = dropin_ok(kedge_wait(dropin.kedge, level, level == KEDGE_SAVED ? SAVE_TIMEOUT_S : -1, NULL));
  latest = ok ? SAVED : NOT_SAVED;
  return ok;
}

bool dropin_skip(const char *why) {
  dropin_wait(KEDGE_SAVED);
  kedge_skip(dropin.kedge, why);
  latest = NOT_SAVED;
  return false;
}

bool dropin_checkpoint(int64_t step, enum capture capture, bool wait) {
  if (dropin.restart_failed) {
    const char *why =
        "this run failed to restart from the job's checkpoint, so it may not replace it; run it again, "
        "go back with `kedge rollback ID`, or start afresh with `kedge reset`";
    dropin_tell("%s", why);
    return dropin_skip(why);
  }
  bool behind = !dropin_wait(KEDGE_SAVED);
  int code = kedge_checkpoint(dropin.kedge, step, KEDGE_REQUIRED | (capture == BY_MODE ? 0 : KEDGE_DEFERRED));
  if (code == KEDGE_OK && capture == COPY_NOW) code = kedge_before_write(dropin.kedge, NULL);
  latest = code == KEDGE_OK ? PENDING : NOT_SAVED;
  if (code != KEDGE_OK) {
    dropin_fail("%s", kedge_error(dropin.kedge));
    /* Kedge keeps the files for a second try, but here the next checkpoint is a different one. */
    char files[PATH_MAX];
    if (kedge_write_path(dropin.kedge, ".", files, sizeof files) == KEDGE_OK) dropin_empty_dir(files);
    return false;
  }
  return !(wait || behind) || dropin_wait(KEDGE_SAVED);
}
