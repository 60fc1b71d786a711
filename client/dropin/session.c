#include <stdarg.h>
#include <stdlib.h>

#include "dropin.h"
#include "history.h"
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

bool dropin_reopen(void) {
  static int times;
  char first[KEDGE_RUN_BYTES], run[KEDGE_RUN_BYTES];
  kedge_new_run(first);
  /* `kedge run` knows its runs by how their IDs begin. */
  snprintf(run, sizeof run, "%.240s+%d", first, ++times);
  MPI_Bcast(run, sizeof run, MPI_CHAR, 0, dropin.comm);
  kedge_options_t options = {.run = run, .rank = dropin.rank};
  MPI_Comm_size(dropin.comm, &options.size);
  kedge_close(dropin.kedge);
  latest = NONE_TAKEN;
  dropin.continues = false;
  return dropin_everywhere(dropin_ok(kedge_open(&dropin.kedge, &options)));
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
  kedge_info_t found;
  while ((code = kedge_probe(dropin.kedge, &found)) == KEDGE_ELOST) dropin_ok(code);
  if (code < 0) dropin_ok(code);
  if (!dropin.found_id) dropin.found_id = found.id;
  if (info) *info = found;
  static bool told;
  if (code == KEDGE_OK && *kedge_error(dropin.kedge) && !told) told = !dropin_tell("%s", kedge_error(dropin.kedge));
  return code;
}

int dropin_restore(void) {
  int code = kedge_restore(dropin.kedge, NULL);
  dropin.continues |= dropin_ok(code);
  return code;
}

bool dropin_may_replace(void) {
  const char *word = getenv("KEDGE_REPLACE");
  return word && *word && strtoll(word, NULL, 10) >= dropin.found_id;
}

bool dropin_refuse(const char *cause) {
  char why[512];
  snprintf(why, sizeof why,
           "%.250s, so it may not push out the job's checkpoints; run it again, go back with `kedge rollback ID`, "
           "or set KEDGE_REPLACE=%lld to replace them",
           cause, (long long)dropin.found_id);
  dropin_tell("%s", why);
  return dropin_skip(why);
}

bool dropin_wait(int level) {
  if (latest == NONE_TAKEN || (latest == SAVED && level == KEDGE_SAVED)) return true;
  if (latest == NOT_SAVED) return false;
  bool ok = dropin_ok(kedge_wait(dropin.kedge, level, level == KEDGE_SAVED ? SAVE_TIMEOUT_S : -1, NULL));
  latest = ok ? SAVED : NOT_SAVED;
  dropin.continues |= ok;
  return ok;
}

bool dropin_skip(const char *why) {
  dropin_wait(KEDGE_SAVED);
  kedge_skip(dropin.kedge, why);
  latest = NOT_SAVED;
  return false;
}

bool dropin_checkpoint(const char *label, int64_t step, enum capture capture, bool wait) {
  bool behind = !dropin_wait(KEDGE_SAVED);
  /* If the agent does not answer this, the checkpoint fails as well, and says why. */
  if (dropin.rank == 0) kedge_label(dropin.kedge, label);
  unsigned flags = KEDGE_REQUIRED | (capture == BY_MODE ? 0 : KEDGE_DEFERRED) | (dropin.continues ? KEDGE_REPLACE : 0);
  int code = kedge_checkpoint(dropin.kedge, step, flags);
  if (code == KEDGE_OK && capture == COPY_NOW) code = kedge_before_write(dropin.kedge, NULL);
  latest = code == KEDGE_OK ? PENDING : NOT_SAVED;
  if (code != KEDGE_OK) {
    dropin_fail("%s", kedge_error(dropin.kedge));
    /* Kedge keeps the files for a second try, but here the next checkpoint is a different one. */
    kedge_discard_files(dropin.kedge);
    return false;
  }
  return !(wait || behind) || dropin_wait(KEDGE_SAVED);
}
