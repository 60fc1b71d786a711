#define _GNU_SOURCE
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "history.h"
#include "own.h"

enum { UNSET = -1 };

static struct {
  int bypass, wait;
  double flush;       /* SCR_FLUSH, or UNSET */
  double prefix_size; /* SCR_PREFIX_SIZE, or 0 */
  bool init_failed;

  enum { IDLE, WRITING, READING } phase;
  struct dataset writing;
  const struct dataset *reading;
  int flags;
  const char *refusal; /* why what is being written may replace nothing */
  bool valid;          /* no route of what is being written has failed */
  bool misused;        /* a dataset was started inside the restart, whose paths it must not get */
  double started;

  struct written {
    struct dataset dataset;
    int flags;
    struct written *next;
  } * written; /* in place by this run, for SCR_Delete */
} state;

static int result(bool ok) { return ok ? SCR_SUCCESS : SCR_FAILURE; }

static bool in_phase(unsigned phase, const char *call) {
  static const char *const places[] = {"outside any start and complete", "after the start of a checkpoint or an output",
                                       "after SCR_Start_restart"};
  return dropin_is_open() && (state.phase == phase || dropin_fail("%s must be called %s", call, places[phase]));
}

static bool finish_loose(void) {
  bool wrote = false, ok = loose_finish(restart_newest()->token, &wrote);
  if (wrote) restart_note_output();
  return ok;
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

static bool read_settings(bool *publish) {
  char usual[PATH_MAX], checked[SCR_MAX_FILENAME];
  if (!dropin_everywhere(read_prefix())) return false;
  snprintf(usual, sizeof usual, "%s/.scrconf", prefix());
  const char *named = settings_get("SCR_CONF_FILE");
  int global_restart = 0, flush_on_restart = 0;
  state.flush = state.bypass = UNSET;
  state.wait = 1;
  if (!settings_load(named ? named : usual, "", named) || !read_prefix() || !advice_open() || !older_read_settings() || !inherited_read_setting() ||
      !settings_flag("SCR_CACHE_BYPASS", &state.bypass) || !settings_flag("CKPT:0 BYPASS", &state.bypass) ||
      !settings_flag("SCR_GLOBAL_RESTART", &global_restart) || !settings_flag("SCR_FLUSH_ON_RESTART", &flush_on_restart) ||
      !settings_flag("SCR_KEDGE_WAIT", &state.wait) || !settings_number("SCR_FLUSH", &state.flush) ||
      !settings_number("SCR_PREFIX_SIZE", &state.prefix_size) ||
      (settings_get("SCR_CURRENT") && !copy_name(checked, settings_get("SCR_CURRENT"))))
    return false;
  *publish = global_restart || flush_on_restart;
  settings_report_unused("SCR_");
  return true;
}

int SCR_Init(void) {
  int enabled = 1;
  if (!settings_flag("SCR_ENABLE", &enabled) || !enabled) return SCR_FAILURE;
  if (!dropin.kedge) state = (__typeof__(state)){.init_failed = true};
  if (!dropin_open(MPI_COMM_WORLD)) return SCR_FAILURE;
  bool publish = false;
  bool ok = dropin_everywhere(read_settings(&publish) && settings_flag("SCR_ENABLE", &enabled)), is_off = ok && !dropin_everywhere(enabled);
  if (is_off) dropin_tell("SCR_ENABLE is 0, so this run takes no checkpoints");
  ok = ok && !is_off && restart_open(settings_get("SCR_CURRENT"), publish, state.bypass != 0);
  if (!ok) {
    restart_close();
    dropin_close(KEDGE_SAVED);
  }
  state.init_failed = !ok && !is_off;
  return result(ok);
}

int SCR_Finalize(void) {
  if (!dropin_is_open()) return SCR_FAILURE;
  bool ok = finish_loose();
  ok = dropin_everywhere(dropin_wait(KEDGE_DURABLE)) && ok;
  /* A job that was told to stop has time for one pass through the store, and will resume from Kedge's copy. */
  if (state.flush && !(advice_was_stop() && restart_was_asked())) ok = restart_publish_newest() && ok;
  restart_close();
  output_close();
  dataset_clear(&state.writing);
  for (struct written *w; (w = state.written); free(w)) {
    state.written = w->next;
    dataset_clear(&w->dataset);
  }
  return result(dropin_close(KEDGE_SAVED) && ok);
}

static bool route(const char *name, char *path) {
  /* A program that overlooks such a failure would write over its good files. */
  if (state.init_failed || state.misused) return dropin_fail("%s gets no path, since an earlier SCR call failed", name);
  if (!dropin.kedge) return copy_name(path, name);
  if (state.phase == IDLE) return (!restart_newest()->placed || loose_announce(name)) && copy_name(path, name);
  return state.phase == WRITING ? dataset_route_write(&state.writing, name, path) : dataset_route_read(state.reading, name, path);
}

int SCR_Route_file(const char *name, char *path) {
  char own[SCR_MAX_FILENAME]; /* name and path may be one buffer */
  if (!path) return result(dropin_fail("the buffer for SCR_Route_file's path is NULL"));
  bool ok = copy_name(own, name) && route(own, path);
  state.valid &= ok;
  if (!ok) *path = 0;
  return result(ok);
}

/* Without SCR_CACHE_BYPASS=0, SCR lets ranks share a file, and lets a restart read any path. */
static bool needs_own_paths(const struct dataset *d) {
  bool flush_is_due = state.flush >= 1 && state.flush < 1e18 && d->count % (int64_t)state.flush == 0;
  return state.bypass != 0 || flush_is_due || state.flags & SCR_FLAG_OUTPUT;
}

int SCR_Start_output(const char *name, int flags) {
  state.misused = state.phase == READING;
  if (!in_phase(IDLE, __func__)) return SCR_FAILURE;
  finish_loose(); /* if that fails, its announcements stay for the next run */
  struct dataset *d = &state.writing;
  bool is_checkpoint = flags & SCR_FLAG_CHECKPOINT;
  state.flags = flags;
  state.refusal = restart_refusal(is_checkpoint);
  if (is_checkpoint && !state.refusal) use_own_prefix(false);
  dataset_clear(d);
  restart_describe(d);
  snprintf(d->name, sizeof d->name, UNNAMED "%lld", (long long)d->number);
  state.valid = !name || !*name || copy_name(d->name, name);
  d->held = is_checkpoint && state.bypass != 1;
  d->seeded = is_checkpoint && flags & SCR_FLAG_OUTPUT && state.bypass != 0;
  if (is_checkpoint)
    d->where = needs_own_paths(d) ? STAGED : IN_KEDGE;
  else
    d->where = state.refusal ? STAGED : IN_PLACE;
  state.started = MPI_Wtime();
  state.phase = WRITING;
  return result(state.valid);
}

/* The files of a checkpoint that was not saved may not replace those of one that was. */
static bool place_unless_taken(struct dataset *d, bool is_checkpoint) {
  if (!dataset_would_overwrite(d, is_checkpoint)) return dataset_place_unsaved(d);
  return dropin_tell("%s would replace files at its own paths, so it stays in the .kedge-new directories beside them", d->name);
}

static bool complete_checkpoint(struct dataset *d, bool valid) {
  if (state.refusal) return dropin_refuse(state.refusal);
  if (d->shared && d->where == IN_KEDGE) {
    dropin_tell("several ranks wrote one file of %s, which SCR_CACHE_BYPASS=0 does not allow, so it is not saved; unset that", d->name);
    return dropin_skip("several ranks wrote one file; unset SCR_CACHE_BYPASS");
  }
  if (!valid) return dropin_skip("the checkpoint is not valid on every rank");
  if (d->seeded && !inherited_may_save(d)) {
    place_unless_taken(d, true);
    return dropin_skip("a routed directory has files that the checkpoint did not write; set SCR_KEDGE_INHERIT to 1 or 0");
  }
  bool staged = d->where == STAGED, saved = dropin_everywhere(dataset_commit(d, state.wait || staged));
  /* The newest durable checkpoint may have no files but those. */
  bool safe = saved && (!staged || restart_newest()->held || !dataset_would_overwrite(d, true) || dropin_everywhere(dropin_wait(KEDGE_DURABLE)));
  if (staged && !safe) place_unless_taken(d, true);
  bool ok = safe && (!staged || dataset_place(d, restart_is_doubtful()));
  if (saved) restart_note_newest(d);
  if (ok) advice_note_checkpoint(MPI_Wtime() - state.started);
  return ok;
}

static bool complete_output(struct dataset *d, bool valid) {
  restart_note_output();
  if (d->where == STAGED) return valid && place_unless_taken(d, false);
  if (valid && output_finish(d, restart_newest()->token)) return true;
  output_abandon();
  return false;
}

/* Collective: takes a dataset out of state.written, and with unlink deletes its files. */
static bool drop_written(struct written **link, bool unlink) {
  struct written *w = *link;
  /* Before a checkpoint's only files go, the one that replaces it must outlive the nodes. */
  if (unlink && w->flags & SCR_FLAG_CHECKPOINT && !w->dataset.held && !dropin_everywhere(dropin_wait(KEDGE_DURABLE)))
    return dropin_tell("%s is not deleted, since the latest checkpoint is not durable", w->dataset.name);
  bool ok = !unlink || (writers_load() && dropin_everywhere(dataset_unlink(&w->dataset)));
  *link = w->next;
  dataset_clear(&w->dataset);
  free(w);
  return ok;
}

/* A checkpoint that is also an output counts towards SCR_PREFIX_SIZE, and stays. */
static void trim_prefix(void) {
  int newer = 0;
  for (struct written **link = &state.written; *link;) {
    int flags = (*link)->flags;
    if (!(flags & SCR_FLAG_CHECKPOINT) || newer++ < state.prefix_size || flags & SCR_FLAG_OUTPUT) link = &(*link)->next;
    else if (!drop_written(link, true)) return;
  }
}

int SCR_Complete_output(int valid) {
  if (!in_phase(WRITING, __func__)) return SCR_FAILURE;
  state.phase = IDLE;
  struct dataset *d = &state.writing;
  bool is_checkpoint = state.flags & SCR_FLAG_CHECKPOINT, ok = dataset_gather(d, valid && state.valid);
  if (!ok) dropin_tell("%s is not valid on every rank, so no restart will use it", d->name);
  if (d->where == STAGED && (!ok || (is_checkpoint && state.refusal))) {
    dataset_discard_staged(d);
    MPI_Barrier(dropin.comm); /* before a rank stages the next dataset there */
  }
  ok = is_checkpoint ? complete_checkpoint(d, ok) : complete_output(d, ok);
  struct written *w = d->where == IN_PLACE ? malloc(sizeof *w) : NULL;
  if (w) {
    *w = (struct written){*d, state.flags, state.written};
    state.written = w;
    *d = (struct dataset){0};
  }
  dataset_clear(d);
  if (ok && is_checkpoint && state.prefix_size >= 1) trim_prefix();
  return result(ok);
}

int SCR_Start_checkpoint(void) { return SCR_Start_output(NULL, SCR_FLAG_CHECKPOINT); }

int SCR_Complete_checkpoint(int valid) { return SCR_Complete_output(valid); }

int SCR_Have_restart(int *flag, char *name) {
  if (!flag) return result(dropin_fail("the flag for SCR's answer is NULL"));
  *flag = 0;
  if (!in_phase(IDLE, __func__) || !finish_loose() || !restart_offer(&state.reading)) return SCR_FAILURE;
  *flag = state.reading != NULL;
  if (*flag && name) strcpy(name, state.reading->name);
  return SCR_SUCCESS;
}

int SCR_Start_restart(char *name) {
  int offered;
  if (SCR_Have_restart(&offered, name) != SCR_SUCCESS) return SCR_FAILURE;
  if (!offered) return result(dropin_tell("there is no checkpoint to restart from; ask SCR_Have_restart first"));
  if (!restart_begin()) return SCR_FAILURE;
  state.phase = READING;
  return SCR_SUCCESS;
}

int SCR_Complete_restart(int valid) {
  if (!in_phase(READING, __func__)) return SCR_FAILURE;
  state.phase = IDLE;
  state.misused = false;
  return result(restart_complete(valid) && dropin_everywhere(dropin_ok(kedge_restart_outputs(dropin.kedge))));
}

int SCR_Current(const char *name) {
  char checked[SCR_MAX_FILENAME];
  return result(in_phase(IDLE, __func__) && copy_name(checked, name) && finish_loose() && restart_from(checked));
}

static bool forget(const char *name, bool unlink) {
  char checked[SCR_MAX_FILENAME];
  if (!in_phase(IDLE, unlink ? "SCR_Delete" : "SCR_Drop") || !copy_name(checked, name) || !restart_load()) return false;
  if (!strcmp(name, restart_newest()->name))
    return dropin_tell("%s is the newest checkpoint, which a program cannot remove; use `kedge rollback ID` or `kedge reset`",
                       name);
  bool ok = true;
  for (struct written **link = &state.written, *w; ok && (w = *link);) {
    if (strcmp(w->dataset.name, name)) link = &w->next;
    else ok = drop_written(link, unlink);
  }
  return ok;
}

int SCR_Drop(const char *name) { return result(forget(name, false)); }

int SCR_Delete(const char *name) { return result(forget(name, true)); }

char *SCR_Get_version(void) {
  static char version[] = SCR_VERSION;
  return version;
}
