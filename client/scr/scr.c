#define _GNU_SOURCE
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "dataset.h"

enum { UNSET = -1 };

static struct {
  int bypass, global_restart, flush_on_restart, wait;
  double flush;
  char wanted[SCR_MAX_FILENAME]; /* SCR_Current's */

  enum { IDLE, WRITING, READING } phase;
  struct dataset dataset; /* being written, or offered for restart */
  int flags;
  bool valid; /* no route has failed in this phase */
  double started;
  int64_t number; /* of the latest dataset, and the step of its checkpoint */

  enum { NOT_LOADED, OFFERED, OVER, REFUSED } restart;
  bool asked_restart;
  enum { UNKNOWN, OWN_FILES, SHARED_FILES } pattern;
  char newest[SCR_MAX_FILENAME]; /* the checkpoint that a restart would get, if known */
  bool newest_unpublished;

  struct written {
    struct dataset dataset;
    struct written *next;
  } * written; /* in place by this run, for SCR_Delete */
} state;

static int result(bool ok) { return ok ? SCR_SUCCESS : SCR_FAILURE; }

static bool in_phase(unsigned phase, const char *call) {
  static const char *const places[] = {"outside any start and complete", "after the start of a checkpoint or an output",
                                       "after SCR_Start_restart"};
  return dropin_is_open() && (state.phase == phase || dropin_fail("%s must be called %s", call, places[phase]));
}

static bool copy_name(char to[SCR_MAX_FILENAME], const char *name) {
  if (!name || !*name || strlen(name) >= SCR_MAX_FILENAME)
    return dropin_fail("a name must have 1 to %d bytes", SCR_MAX_FILENAME - 1);
  memmove(to, name, strlen(name) + 1);
  return true;
}

const char *SCR_Config(const char *line) {
  char query[SETTING_BYTES] = "";
  if (!line || !settings_parse(line, "", FROM_CALL, query))
    dropin_tell("SCR_Config expects KEY=VALUE or KEY, but was given \"%.80s\"", line ? line : "");
  const char *value = *query ? settings_peek(query) : NULL;
  return value ? strdup(value) : NULL;
}

const char *SCR_Configf(const char *format, ...) {
  char *line;
  va_list arguments;
  va_start(arguments, format);
  if (vasprintf(&line, format, arguments) < 0) line = NULL;
  va_end(arguments);
  const char *value = SCR_Config(line);
  free(line);
  return value;
}

static bool read_prefix(void) { return set_prefix(settings_get("SCR_PREFIX") ? settings_get("SCR_PREFIX") : "."); }

static bool read_settings(void) {
  char usual[PATH_MAX];
  if (!dropin_everywhere(read_prefix())) return false;
  snprintf(usual, sizeof usual, "%s/.scrconf", prefix());
  const char *named = settings_get("SCR_CONF_FILE");
  state.bypass = UNSET;
  state.wait = state.flush = 1;
  if (!settings_load(named ? named : usual, "", named) || !read_prefix() || !advice_open() ||
      !settings_flag("SCR_CACHE_BYPASS", &state.bypass) || !settings_flag("CKPT:0 BYPASS", &state.bypass) ||
      !settings_flag("SCR_GLOBAL_RESTART", &state.global_restart) ||
      !settings_flag("SCR_FLUSH_ON_RESTART", &state.flush_on_restart) || !settings_flag("SCR_KEDGE_WAIT", &state.wait) ||
      !settings_number("SCR_FLUSH", &state.flush) ||
      (settings_get("SCR_CURRENT") && !copy_name(state.wanted, settings_get("SCR_CURRENT"))))
    return false;
  settings_report_unused("SCR_");
  return true;
}

static bool refuse_restart(void) {
  state.restart = REFUSED;
  dropin.restart_failed = true;
  return false;
}

static bool load_restart(void) {
  if (state.restart != NOT_LOADED) return state.restart != REFUSED;
  int code = dataset_restore(&state.dataset);
  if (code < 0) return refuse_restart();
  state.restart = code == KEDGE_OK ? OFFERED : OVER;
  if (code == KEDGE_NONE) return true;
  strcpy(state.newest, state.dataset.name);
  if (state.dataset.held) state.pattern = OWN_FILES;
  if ((state.global_restart || state.flush_on_restart) && !dataset_publish(&state.dataset)) return refuse_restart();
  state.newest_unpublished = !state.dataset.in_place;
  return true;
}

int SCR_Init(void) {
  if (!dropin_open(MPI_COMM_WORLD)) return SCR_FAILURE;
  memset(&state, 0, sizeof state);
  kedge_info_t newest = {0};
  bool ok = dropin_everywhere(read_settings()) && dropin_everywhere(dataset_probe(&newest, &(size_t){0}) >= 0);
  state.number = newest.step;
  /* A program with these settings may read its files without any further call. */
  ok = ok && (!(state.global_restart || state.flush_on_restart) || load_restart());
  if (!ok) dropin_close(KEDGE_SAVED);
  return result(ok);
}

int SCR_Finalize(void) {
  if (!dropin_is_open()) return SCR_FAILURE;
  bool ok = dropin_everywhere(dropin_wait(KEDGE_DURABLE));
  /* A job that was told to stop has time for one pass through the store, and will resume from Kedge's copy. */
  if (state.newest_unpublished && state.flush && !(advice_was_stop() && state.asked_restart))
    ok = dataset_restore(&state.dataset) == KEDGE_OK && dataset_publish(&state.dataset) && ok;
  dataset_clear(&state.dataset);
  for (struct written *w; (w = state.written); free(w)) {
    state.written = w->next;
    dataset_clear(&w->dataset);
  }
  return result(dropin_close(KEDGE_SAVED) && ok);
}

int SCR_Route_file(const char *name, char *path) {
  char own[SCR_MAX_FILENAME]; /* name and path may be one buffer */
  if (!path) return result(dropin_fail("the buffer for SCR_Route_file's path is NULL"));
  bool ok = copy_name(own, name);
  if (ok && (!dropin.kedge || state.phase == IDLE)) return result(copy_name(path, own));
  ok = ok &&
       (state.phase == WRITING ? dataset_route_write(&state.dataset, own, path) : dataset_route_read(&state.dataset, own, path));
  state.valid &= ok;
  if (!ok) *path = 0;
  return result(ok);
}

/* Without SCR_CACHE_BYPASS=0, SCR lets ranks share a file, and lets a program restart by opening
 * the paths itself. Files go straight to Kedge only once the program has shown that it does neither. */
static bool checkpoint_in_place(void) {
  if (state.bypass == 1 || state.pattern == SHARED_FILES) return true;
  return state.bypass == UNSET && (state.pattern == UNKNOWN || !state.asked_restart);
}

int SCR_Start_output(const char *name, int flags) {
  if (!in_phase(IDLE, __func__)) return SCR_FAILURE;
  if (state.restart != REFUSED) state.restart = OVER;
  dataset_clear(&state.dataset);
  snprintf(state.dataset.name, sizeof state.dataset.name, UNNAMED "%lld", (long long)++state.number);
  state.valid = !name || !*name || copy_name(state.dataset.name, name);
  state.dataset.in_place = flags != SCR_FLAG_CHECKPOINT || checkpoint_in_place();
  state.flags = flags;
  state.started = MPI_Wtime();
  state.phase = WRITING;
  return result(state.valid);
}

static bool complete_checkpoint(struct dataset *d) {
  bool shared = dataset_is_shared(d);
  state.pattern = shared || state.pattern == SHARED_FILES ? SHARED_FILES : OWN_FILES;
  if (shared && !d->in_place) {
    dropin_tell(
        "several ranks wrote one file of %s, which nodes cannot hold; it is not saved, and later ones will be written in place. "
        "Set SCR_CACHE_BYPASS=1 to do so from the start",
        d->name);
    return dropin_skip("several ranks wrote one file; set SCR_CACHE_BYPASS=1");
  }
  d->held = !shared && state.bypass != 1;
  if (!dropin_everywhere(dataset_commit(d, state.number, state.wait))) return false;
  strcpy(state.newest, d->name);
  state.newest_unpublished = !d->in_place;
  advice_note_checkpoint(MPI_Wtime() - state.started);
  return true;
}

int SCR_Complete_output(int valid) {
  if (!in_phase(WRITING, __func__)) return SCR_FAILURE;
  state.phase = IDLE;
  struct dataset *d = &state.dataset;
  bool ok = dropin_everywhere(valid && state.valid && (!d->in_place || dataset_sync(d)));
  if (!ok) dropin_tell("%s is not valid on every rank, so no restart will use it", d->name);
  if (state.flags & SCR_FLAG_CHECKPOINT)
    ok = ok ? complete_checkpoint(d) : dropin_skip("the program reported that its checkpoint is not valid");
  struct written *w = d->in_place ? malloc(sizeof *w) : NULL;
  if (w) {
    *w = (struct written){*d, state.written};
    state.written = w;
    d->keys = NULL;
  }
  dataset_clear(d);
  return result(ok);
}

int SCR_Start_checkpoint(void) { return SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT); }

int SCR_Complete_checkpoint(int valid) { return SCR_Complete_output(valid); }

int SCR_Have_restart(int *flag, char *name) {
  if (!flag) return result(dropin_fail("the flag for SCR's answer is NULL"));
  *flag = 0;
  if (!in_phase(IDLE, __func__)) return SCR_FAILURE;
  state.asked_restart = true;
  if (!load_restart()) return SCR_FAILURE;
  if (state.restart != OFFERED) return SCR_SUCCESS;
  if (*state.wanted && strcmp(state.wanted, state.dataset.name)) {
    dropin_tell("%s was asked for, but a restart can only have the newest checkpoint, %s; to go back, use `kedge rollback ID`",
                state.wanted, state.dataset.name);
    return result(refuse_restart());
  }
  *flag = 1;
  if (name) strcpy(name, state.dataset.name);
  return SCR_SUCCESS;
}

int SCR_Start_restart(char *name) {
  int offered;
  if (SCR_Have_restart(&offered, name) != SCR_SUCCESS) return SCR_FAILURE;
  if (!offered) return result(dropin_tell("there is no checkpoint to restart from; ask SCR_Have_restart first"));
  state.phase = READING;
  state.valid = true;
  return SCR_SUCCESS;
}

int SCR_Complete_restart(int valid) {
  if (!in_phase(READING, __func__)) return SCR_FAILURE;
  state.phase = IDLE;
  if (dropin_everywhere(valid)) {
    state.restart = OVER;
    return SCR_SUCCESS;
  }
  if (!state.dataset.in_place && !dropin_everywhere(state.valid) && dataset_publish(&state.dataset))
    return result(
        dropin_tell("a rank looked for a file that it did not write, so %s is now at its own paths and is offered again. "
                    "Set SCR_GLOBAL_RESTART=1 to do so from the start",
                    state.dataset.name));
  dropin_tell("the program could not read %s; to restart from an earlier checkpoint, use `kedge rollback ID`",
              state.dataset.name);
  return result(refuse_restart());
}

int SCR_Current(const char *name) {
  if (!in_phase(IDLE, __func__) || !copy_name(state.wanted, name)) return SCR_FAILURE;
  return SCR_SUCCESS;
}

static bool forget(const char *name, bool unlink) {
  char checked[SCR_MAX_FILENAME];
  if (!in_phase(IDLE, unlink ? "SCR_Delete" : "SCR_Drop") || !copy_name(checked, name) || !load_restart()) return false;
  if (!strcmp(name, state.newest))
    return dropin_tell("%s is the newest checkpoint, which a program cannot remove; use `kedge rollback ID` or `kedge reset`",
                       name);
  /* The checkpoint that replaces it may still be on its way. */
  bool ok = state.wait || dropin_everywhere(dropin_wait(KEDGE_SAVED));
  for (struct written **link = &state.written, *w; ok && (w = *link);) {
    if (strcmp(w->dataset.name, name)) {
      link = &w->next;
      continue;
    }
    ok = !unlink || dataset_unlink(&w->dataset);
    *link = w->next;
    dataset_clear(&w->dataset);
    free(w);
  }
  return dropin_everywhere(ok);
}

int SCR_Drop(const char *name) { return result(forget(name, false)); }

int SCR_Delete(const char *name) { return result(forget(name, true)); }

char *SCR_Get_version(void) {
  static char version[] = SCR_VERSION;
  return version;
}
