/* A second copy of an output's saved rows, under a name that the program is never given.
 *
 * Any start of the program may empty the output's name before it calls Kedge, or write over the run's file as it opens that.
 * So each run keeps a spare, and leaves it as NAME.kedge-spare for as long as the job's newest checkpoint has the output.
 * It is for its owner alone, so that no change of the output's rights has to reach it. */
#include "run_file.h"
#include "../base/ulimits.h"

const char *kdg_name_left_spare(const struct run_file *b, char path[RUN_FILE_PATH_BYTES]) { return kdg_name_beside(b, "spare", path); }

int kdg_renew_spare(struct run_file *b, char *text) {
  char next[RUN_FILE_PATH_BYTES], spare[RUN_FILE_PATH_BYTES];
  struct stat info;
  int from = open(b->file, O_RDONLY | O_CLOEXEC), code = KEDGE_OK;
  unlink(kdg_run_entry(b, b->run, ".spare-new", next));
  int to = from < 0 || fstat(from, &info) ? -1 : kdg_create_like(next, -1);
  if (to < 0 || !kdg_copy_bytes(from, 0, info.st_size, to, 0) || fsync(to) || !kdg_rename_surely(next, kdg_run_entry(b, b->run, ".spare", spare)) || !kdg_sync_directory(spare))
    code = kdg_say(text, KEDGE_ESYSTEM, "cannot make a spare copy of the output \"%s\": %s; make room for it, or mend its file system", b->name, kdg_strerror(errno));
  if (code && to >= 0) unlink(next);
  kdg_close(&from);
  kdg_close(&to);
  b->t.spared |= !code;
  return code;
}

static bool extend_spare(const struct run_file *b, int64_t bytes, bool sync) {
  char spare[RUN_FILE_PATH_BYTES];
  struct stat info;
  kdg_run_entry(b, b->run, ".spare", spare);
  int from = open(b->file, O_RDONLY | O_CLOEXEC), to = from < 0 ? -1 : open(spare, O_WRONLY | O_CLOEXEC);
  bool done = to < 0 ? errno == ENOENT : !fstat(to, &info) && (info.st_size >= bytes || (kdg_copy_bytes(from, info.st_size, bytes, to, info.st_size) && (!sync || !fdatasync(to))));
  kdg_close(&from);
  kdg_close(&to);
  return done;
}

bool kdg_update_spare(const struct run_file *b, int64_t bytes) { return extend_spare(b, bytes, true); }

/* The program may be withdrawing an output whose syncs hang, so this makes none. */
int kdg_leave_spare(const struct run_file *b, char *text) {
  char own[RUN_FILE_PATH_BYTES], left[RUN_FILE_PATH_BYTES];
  struct stat info, file_info;
  int spare = -1, file = -1, code = kdg_open_output(kdg_run_entry(b, b->run, ".spare", own), &spare, &info, text);
  if (!code && spare >= 0) code = kdg_open_output(b->file, &file, &file_info, text);
  bool both = !code && file >= 0, spoilt = both && !kdg_are_equal(spare, 0, file, 0, info.st_size);
  kdg_close(&spare);
  kdg_close(&file);
  if (!both) return code;
  if ((!spoilt && !extend_spare(b, file_info.st_size, false)) || !kdg_rename_surely(own, kdg_name_left_spare(b, left))) return kdg_output_error(text, "keep the spare copy of", b->name);
  return spoilt ? kdg_say(text, KEDGE_EUNSAFE, "the output \"%s\" " NOT_APPENDED ". Its saved rows are in %s", b->name, left) : KEDGE_OK;
}
