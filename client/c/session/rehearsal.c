/* A rank's part in `kedge rehearse`, which needs the same checkpoints of every run, and a kill at a known place. */
#include "private.h"

bool kdg_rehearsing(const kedge_t *k) { return k->rehearsed && k->session->calls <= k->rehearsed; }

static bool ends_by(const char *way) {
  const char *asked = kdg_env("KEDGE_REHEARSAL_END");
  return asked && !strcmp(asked, way);
}

static void crash_at_word(const char *cue) {
  char word[PATH_MAX];
  snprintf(word, sizeof word, "%s.go", cue);
  while (access(word, F_OK)) usleep(20000);
  kill(getpid(), SIGKILL);
}

/* The rehearsal sees the file, and ends the job. Where it compares the outputs' lengths, it first waits for each rank's line. */
static void await_end(const kedge_t *k, void flush(void)) {
  const char *cue = kdg_env(k->crashes ? "KEDGE_REHEARSAL_CRASH_CUE" : "KEDGE_REHEARSAL_CUE");
  int fd = cue ? open(cue, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600) : -1;
  if (fd < 0) return;
  if (k->crashes) crash_at_word(cue);
  if (flush && ends_by("flush")) flush(), fflush(NULL), dprintf(fd, "%d\n", k->size);
  close(fd);
  for (;;) pause();
}

/* Whether the call that is about to begin must return as usual and never be saved, as when the node dies just after it. */
bool kdg_must_feign(const kedge_t *k) { return k->rehearsed && k->session->calls == k->rehearsed && ends_by("feint"); }
bool kdg_has_feigned(const kedge_t *k) { return k->rehearsed && k->session->calls > k->rehearsed && ends_by("feint"); }

/* Comes before anything that would tell the program of that. */
void kdg_end_feint(const kedge_t *k) {
  if (kdg_has_feigned(k)) await_end(k, NULL);
}

/* Begins a checkpoint call, and returns flags to add to it. flush is for the buffers of other languages than C. */
unsigned kdg_rehearse(kedge_t *k, void flush(void)) {
  kdg_end_feint(k);
  if (!kdg_rehearsing(k) || kdg_must_feign(k)) return 0;
  if (k->session->calls < k->rehearsed) return KEDGE_REQUIRED | KEDGE_PIN;
  await_end(k, flush); /* a whole interval's work is unsaved now */
  return 0;
}

/* Dates a checkpoint by its last rank, and by the clock of the job's files. That clock is coarse, so a tick passes before the program writes again. */
void kdg_date_call(const kedge_t *k, int64_t step) {
  const char *dir = kdg_rehearsing(k) ? kdg_env("KEDGE_REHEARSAL_DATES") : NULL;
  char path[PATH_MAX];
  if (!dir) return;
  snprintf(path, sizeof path, "%s/%lld", dir, (long long)step);
  int fd = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (fd >= 0) futimens(fd, NULL);
  kdg_close(&fd);
  usleep(20000);
}

/* Begins a call of kedge_advise. The rehearsal names one of those after the first checkpoint, or else it is the second.
 * It sees the file, and in some of its runs has the job stop there. */
bool kdg_must_await_stop(kedge_t *k) {
  if (!k->rehearsed || !k->session->calls) return false;
  const char *nth = kdg_env("KEDGE_REHEARSAL_STOP_AT");
  if (++k->session->advices != (nth ? strtoull(nth, NULL, 10) : 2)) return false;
  const char *cue = kdg_env("KEDGE_REHEARSAL_ADVICE_CUE");
  int fd = cue ? open(cue, O_WRONLY | O_CREAT | O_CLOEXEC, 0600) : -1;
  bool waits = fd >= 0 && ends_by("stop");
  kdg_close(&fd);
  return waits;
}

/* The clock would pick other steps in each run, so every call advises a checkpoint. One run does without one, to show what the job's steps count. */
bool kdg_rehearsal_advises(const kedge_t *k) { return k->session->advices != 1 || !kdg_env("KEDGE_REHEARSAL_UNADVISED"); }

/* Tells the rehearsal how a set-up has gone, in one line for each rank. */
void kdg_note_set_up(const char *way, const char *note) {
  const char *path = kdg_env("KEDGE_REHEARSAL_SET_UPS");
  int fd = path ? open(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600) : -1;
  if (fd >= 0) dprintf(fd, "%s %s %s\n", kdg_env("KEDGE_LAUNCH") ? kdg_env("KEDGE_LAUNCH") : "1", way, note);
  kdg_close(&fd);
}
