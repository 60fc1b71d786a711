/* An output's list of cuts. The file NAME.kedge-cuts, or else .NAME.kedge-cuts, has a line for each event:
 *
 *   cut N OFFSET     NAME.cut-N has what lay from OFFSET on
 *   moved N 0        the file itself was about to become NAME.cut-N, which is empty if it did not; a cut line follows
 *   away BYTES SUM   the file with this mark was gone, so a run began a new one
 *   copy LAUNCH DONE the launch with this number began (0) or finished (1) such a copy
 *
 * Users delete that with the cuts. So sums go to NAME.kedge-sums, which lasts as long as the spare, and the rest to NAME.kedge-marks:
 *
 *   sum KEY CHAIN    the mark with this hash has this chain over all its blocks, of which its checkpoint call summed only some
 *   again KEY FOUND  a run named the output again that was finished with this mark: see struct finding
 *   found BYTES SUM  the file had this mark then; the line comes before that one
 *   taken KEY CALLS  a rank went on from a mark that another may hold, after so many checkpoint calls; the key is of the mark and the course
 *   back KEY CALLS   a rank then finished the output with that very mark
 */
#include "../base/base.h"
#include "events.h"

#include <inttypes.h>

static void name_hidden_events(char events[CUT_PATH_BYTES], const char *path) {
  snprintf(events, CUT_PATH_BYTES, "%.*s.%.240s.kedge-cuts", directory_bytes(path), path, path + directory_bytes(path));
}

static void name_open_events(char events[CUT_PATH_BYTES], const char *path) {
  snprintf(events, CUT_PATH_BYTES, "%.*s%.240s.kedge-cuts", directory_bytes(path), path, path + directory_bytes(path));
}

void kdg_name_events(char events[CUT_PATH_BYTES], const char *path) {
  name_open_events(events, path);
  if (access(events, F_OK)) name_hidden_events(events, path);
}

/* A library job leaves nothing hidden. A watched job's list stays so, since its patterns might match the other name. */
void kdg_show_events(const char *path, bool adding) {
  char hidden[CUT_PATH_BYTES], shown[CUT_PATH_BYTES];
  name_hidden_events(hidden, path), name_open_events(shown, path);
  if (access(shown, F_OK) && rename(hidden, shown) && errno == ENOENT && adding) kdg_close(&(int){open(shown, O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)});
}

/* Another user's list could say that the output was begun anew. */
static FILE *open_own_list(const char *events, const char *mode) {
  int fd = kedge_open_note(events, *mode == 'a' ? O_WRONLY | O_APPEND | O_CREAT : O_RDONLY);
  FILE *file = fd < 0 ? NULL : fdopen(fd, mode);
  if (!file) kdg_close(&fd);
  return file;
}

FILE *kdg_open_events(const char *path, const char *mode) {
  char events[CUT_PATH_BYTES];
  kdg_name_events(events, path);
  return open_own_list(events, mode);
}

static const char *name_marks(char marks[CUT_PATH_BYTES], const char *path, const char *list) {
  snprintf(marks, CUT_PATH_BYTES, "%.*s%.240s.kedge-%s", directory_bytes(path), path, path + directory_bytes(path), list);
  return marks;
}

FILE *kdg_open_marks(const char *path, const char *list, const char *mode) {
  char marks[CUT_PATH_BYTES];
  return open_own_list(name_marks(marks, path, list), mode);
}

void kdg_delete_sums(const char *name) { unlink(name_marks((char[CUT_PATH_BYTES]){0}, name, "sums")); }

/* Adds a line, and syncs it with all else that is new in the directory. */
static bool add_synced_line(FILE *events, const char *path, const char *kind, int64_t first, uint64_t second) {
  if (!events) return false;
  bool synced = fprintf(events, "%s %" PRId64 " %" PRIu64 "\n", kind, first, second) > 0 && !fflush(events) && !fsync(fileno(events));
  fclose(events);
  return synced && kdg_sync_directory(path);
}

int64_t kdg_key_of_mark(struct mark mark) { return (int64_t)(kdg_sum(0, (const char *)&mark, offsetof(struct mark, held)) >> 1); }

bool kdg_add_event(const char *path, const char *kind, int64_t first, uint64_t second) { return add_synced_line(kdg_open_events(path, "a"), path, kind, first, second); }

static bool add_to_marks(const char *path, const char *kind, int64_t first, uint64_t second) { return add_synced_line(kdg_open_marks(path, "marks", "a"), path, kind, first, second); }

bool kdg_note_sum(const char *name, struct mark saved, struct mark whole) {
  if (saved.summed == whole.summed) return true;
  return add_synced_line(kdg_open_marks(name, "sums", "a"), name, "sum", kdg_key_of_mark(saved), whole.chain);
}

/* A later checkpoint may have summed more of the same file. */
static int64_t key_of_finish(struct mark mark) { return kdg_key_of_mark((struct mark){.bytes = mark.bytes, .sum = mark.sum, .inode = mark.inode}); }

struct finding kdg_listed_finding(const char *name, struct mark finished) {
  char line[128];
  int64_t key;
  uint64_t word;
  struct finding finding = {0};
  FILE *events = kdg_open_marks(name, "marks", "r");
  while (events && !finding.listed && fgets(line, sizeof line, events)) {
    sscanf(line, "found %" SCNd64 " %" SCNu64, &finding.mark.bytes, &finding.mark.sum);
    if (sscanf(line, "again %" SCNd64 " %" SCNu64, &key, &word) == 2 && key == key_of_finish(finished)) finding = (struct finding){true, word > 0, finding.mark};
    else if (strncmp(line, "found", 5)) finding.mark = (struct mark){0};
  }
  if (events) fclose(events);
  return finding;
}

bool kdg_list_finding(const char *name, struct mark finished, struct finding finding) {
  return (!finding.mark.sum || add_to_marks(name, "found", finding.mark.bytes, finding.mark.sum)) && add_to_marks(name, "again", key_of_finish(finished), finding.found);
}

static int64_t key_of_taking(struct mark finished, uint64_t course) { return key_of_finish(finished) ^ (int64_t)(kdg_sum(0, (const char *)&course, sizeof course) >> 1); }

int kdg_was_taken(const char *name, struct mark finished, uint64_t course, uint64_t call) {
  char line[128], kind[8];
  int64_t key;
  uint64_t calls;
  int taken = 0;
  FILE *events = kdg_open_marks(name, "marks", "r");
  if (!events) return errno == ENOENT || errno == ENOTDIR || errno == EACCES || errno == EPERM || errno == ELOOP ? 0 : -1;
  while (fgets(line, sizeof line, events))
    if (sscanf(line, "%7s %" SCNd64 " %" SCNu64, kind, &key, &calls) == 3 && key == key_of_taking(finished, course) && calls < call) taken = !strcmp(kind, "taken");
  if (ferror(events)) taken = -1;
  fclose(events);
  return taken;
}

bool kdg_list_taking(const char *name, struct mark finished, uint64_t course, uint64_t calls) { return add_to_marks(name, "taken", key_of_taking(finished, course), calls); }

bool kdg_undo_taking(const char *name, struct mark finished, uint64_t course, uint64_t calls) {
  int taken = kdg_was_taken(name, finished, course, UINT64_MAX);
  return taken > 0 ? add_to_marks(name, "back", key_of_taking(finished, course), calls) : !taken;
}

void kdg_show_cuts(const char *name) { kdg_show_events(name, false); }
