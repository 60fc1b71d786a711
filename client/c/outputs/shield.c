/* Keeps a rank of a lost node from a file of --output that the program opens for each row.
 *
 * That rank has only the public name, on whatever machine it runs. So the launch's file moves to RUN.live, and the name becomes a link that leads
 * there only from this process. Other readers lose the name too, so this is done only while `kedge run` fears such a rank. */
#include "run_file.h"

#define SHIELD_PREFIX "/proc/self/task/"

bool kdg_is_shield_text(const char *target) { return !strncmp(target, SHIELD_PREFIX, strlen(SHIELD_PREFIX)); }

/* A rank on another machine may have the same process ID, so the descriptor's number is random where there is room. */
static int open_at_random(const char *path) {
  int low = open(path, O_PATH | O_CLOEXEC), high = fcntl(low, F_DUPFD_CLOEXEC, (int)(256 + kdg_random() % 512));
  return high < 0 ? low : (close(low), high);
}

/* The link comes by way of the run's own directory, so that a stale rank cannot make one. The descriptor is never closed,
 * since the program may write until it exits, even if the link cannot be removed. */
int kdg_shield_feed(struct run_file *b, char *text) {
  char target[64], staged[RUN_FILE_PATH_BYTES];
  kdg_close(&(int){open(b->place, O_RDONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0666)});
  if (link(b->place, b->hidden)) return kdg_output_error(text, "hide", b->name);
  b->shield = open_at_random(b->hidden);
  snprintf(target, sizeof target, SHIELD_PREFIX "%d/fd/%d", getpid(), b->shield);
  if (!access(target, F_OK) && !symlink(target, kdg_run_entry(b, b->run, ".ranks/shield", staged)) && !rename(staged, b->place)) return b->t.shielded = true, KEDGE_OK;
  int code = kdg_output_error(text, "hide", b->name);
  kdg_close(&b->shield), unlink(b->hidden);
  return code;
}

/* A link whose run has gone leads to no rows. */
int kdg_unshield_feed(const struct run_file *b, char *text) {
  char target[64] = "", run[RUN_DIGITS + 1], hidden[RUN_FILE_PATH_BYTES];
  bool found;
  if (!kdg_look_surely(b->place, &found, &(struct stat){0})) return kdg_output_error(text, "look for", b->name);
  if (!found || readlink(b->place, target, sizeof target - 1) < 0 || !kdg_is_shield_text(target)) return KEDGE_OK;
  if (b->rank != NO_RANK) return rename(b->hidden, b->place) ? kdg_output_error(text, "move", b->name) : KEDGE_OK;
  bool linked = kdg_look_surely(b->aside, &found, &(struct stat){0}) && kdg_linked_run(b, b->aside, run);
  if (linked && !kdg_look_surely(kdg_run_entry(b, run, ".live", hidden), &linked, &(struct stat){0})) return kdg_output_error(text, "look for", b->name);
  return (linked ? rename(hidden, b->place) : unlink(b->place)) ? kdg_output_error(text, "move", b->name) : KEDGE_OK;
}
