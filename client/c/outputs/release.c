/* How a rank leaves an output. The last one renames the run's file into place. */
#include "run_file.h"

/* For a file that the user has put in the link's place. While the run's own file is there, no later run has finished the output. */
static int keep_usurper(const struct run_file *b, char *text) {
  struct stat info;
  bool found;
  if (!kdg_look_surely(b->place, &found, &info)) return kdg_output_error(text, "look for", b->name);
  if (!found || !S_ISREG(info.st_mode)) return KEDGE_OK;
  int other = -1, own = -1, code = kdg_open_output(b->place, &other, &info, text);
  if (!code) code = kdg_open_output(b->file, &own, &info, text);
  if (!code && other >= 0 && own >= 0) code = kdg_keep_unless_begins(b->name, other, own, KEEP_ITSELF, text);
  kdg_close(&other);
  kdg_close(&own);
  return code;
}

int kdg_release(const struct run_file *b, char *text) {
  char run[RUN_DIGITS + 1];
  int code = keep_usurper(b, text);
  if (!code) code = kdg_leave_spare(b, text);
  if (code && code != KEDGE_EUNSAFE) return code;
  if (!kdg_rename_surely(b->file, b->place)) {
    if (errno != ENOENT || !kdg_linked_run(b, b->place, run) || strcmp(run, b->run)) return kdg_output_error(text, "rename this run's file to", b->name);
    return KEDGE_OK; /* the program has moved its file elsewhere */
  }
  if (!kdg_sync_directory(b->place)) return kdg_output_error(text, "sync the directory of", b->name);
  if (kdg_remove_run(b, b->run)) rmdir(b->home);
  return code;
}

int kdg_tell_of_hidden_rows(const struct run_file *b, int code, char *text) {
  return kdg_say(text, code, "this run could not take the output \"%s\" over; what it wrote is in %s", b->name, b->file);
}

/* For a run that is not known to be current, and so may replace nothing. */
static int give_run_file_up(const struct run_file *b, char *text) {
  char run[RUN_DIGITS + 1];
  struct stat info;
  if (kdg_linked_run(b, b->place, run) && !strcmp(run, b->run)) return KEDGE_OK;
  if (stat(b->file, &info)) return kdg_output_error(text, "measure", b->name);
  bool has_rows = info.st_size && (b->t.live || !b->t.filled || info.st_size != b->t.mark.bytes);
  if (has_rows && (b->fed || !access(b->aside, F_OK) || link(b->file, b->place) || !kdg_sync_directory(b->place))) return kdg_tell_of_hidden_rows(b, KEDGE_ESYSTEM, text);
  if (kdg_remove_run(b, b->run)) rmdir(b->home);
  return KEDGE_OK;
}

/* The keeper's links go only once it has kept what had the name before. */
static int leave_last(const struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  bool taken_over = b->t.settled && unlink(kdg_run_entry(b, b->run, ".link1", path)) && errno == ENOENT;
  return taken_over ? kdg_release(b, text) : give_run_file_up(b, text);
}

/* Another rank may have joined since, and may even have left again. If there is no room for the latch, none can join. */
static int leave_if_still_last(const struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  bool found = false;
  int latched = kdg_latch_run_file(b, text), code = KEDGE_OK;
  if (latched == KEDGE_ETIMEOUT) return latched;
  bool last = !rmdir(kdg_run_entry(b, b->run, ".ranks", path)) || errno == ENOENT;
  if (last ? !kdg_look_surely(kdg_run_entry(b, b->run, "", path), &found, &(struct stat){0}) : errno != ENOTEMPTY && errno != EEXIST) code = kdg_output_error(text, "leave", b->name);
  if (found) code = leave_last(b, text);
  if (!latched) kdg_unlatch_run_file(b);
  return code;
}

static int step_off(struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES], left[RUN_FILE_PATH_BYTES];
  if (b->fed && b->t.settled) return b->t.shielded ? kdg_unshield_feed(b, text) : KEDGE_OK; /* the program may write until it exits, so `kedge run` ends this */
  b->left = b->t.live;
  if (b->t.keeper) rename(kdg_run_entry(b, b->run, ".keeper", path), kdg_run_entry(b, b->run, ".left", left));
  if (unlink(kdg_name_member(b, path))) return b->t.live ? kdg_tell_of_eviction(b, text) : KEDGE_OK;
  if (rmdir(kdg_run_entry(b, b->run, ".ranks", path))) return KEDGE_OK;
  return b->t.contested ? leave_if_still_last(b, text) : leave_last(b, text);
}

int kdg_leave_run_file(struct run_file *b, char *text) {
  int code = b->t.joined ? step_off(b, text) : KEDGE_OK;
  kdg_end_tenure(b);
  return code;
}
