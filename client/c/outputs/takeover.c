/* How a run takes an output over from earlier ones, whose ranks may still be running.
 *
 * It first stages its links, and lists the other runs that have staged theirs. Then the leader shows that it is still current,
 * which proves that all those runs are older. It removes their links and their files, and renames its own link into place.
 * A rank that is frozen at any point finds its own links gone, and has no later run on its list. No step rests on a look-up that a
 * client's cache could answer: each is a change that the server makes or refuses. */
#include "run_file.h"
#include "../base/ulimits.h"

#include <dirent.h>

static bool link_to(const char *target, const char *path) { return !symlink(target, path) || errno == EEXIST; }

/* A run that reuses an ID finds its predecessor's link. */
static bool elect_keeper(struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES], own[16], holder[16] = "";
  snprintf(own, sizeof own, "%d", b->rank);
  if (!symlink(own, kdg_run_entry(b, b->run, ".keeper", path))) return b->t.keeper = true;
  if (errno != EEXIST) return false;
  b->t.keeper |= readlink(path, holder, sizeof holder - 1) > 0 && !strcmp(holder, own);
  return true;
}

static bool is_made_before_staging(const char *ending) {
  return !strcmp(ending, ".ranks") || !strcmp(ending, ".latch") || !strcmp(ending, ".guards");
}

/* A run with only a directory and ranks may be a later one, which has yet to reach the leader. Sets *fresh if the listing has our own link. */
static bool list_staged_runs(struct run_file *b, bool *fresh) {
  DIR *home = opendir(b->home);
  bool whole = home;
  for (const struct dirent *e; whole && (errno = 0, e = readdir(home));) {
    char run[RUN_DIGITS + 1];
    const char *ending = e->d_name + RUN_DIGITS;
    if (strspn(e->d_name, "0123456789abcdef") != RUN_DIGITS || *ending != '.' || is_made_before_staging(ending)) continue;
    snprintf(run, sizeof run, "%.*s", RUN_DIGITS, e->d_name);
    if (strcmp(run, b->run)) whole = kdg_add(&b->t.earlier, run);
    else *fresh |= !strcmp(ending, ".link2");
  }
  int error = errno;
  if (home) closedir(home);
  return errno = error, whole && !error;
}

static bool stage_links(struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES];
  bool fresh = false;
  if (!link_to(kdg_link_text(b), kdg_run_entry(b, b->run, ".link1", path)) || !link_to(kdg_link_text(b), kdg_run_entry(b, b->run, ".link2", path))) return false;
  for (int64_t deadline = kdg_after(CACHE_PATIENCE); kdg_now() < deadline; usleep(100000)) {
    if (!list_staged_runs(b, &fresh)) return false;
    if (fresh) return kdg_sync_directory(path);
  }
  return errno = ESTALE, false;
}

static bool leads_to_held_file(const struct run_file *b, const char *name) {
  char real[PATH_MAX];
  return realpath(name, real) && strcmp(real, b->file) && kdg_is_open_in_job(real);
}

/* What was written through such a descriptor would be lost. */
int kdg_check_not_held(const struct run_file *b, char *text) {
  if (!leads_to_held_file(b, b->place) && !leads_to_held_file(b, b->aside) && !kdg_is_finished_file_held(b)) return KEDGE_OK;
  return kdg_say(text, KEDGE_EINVAL, "the program or its script has opened the output \"%s\" by that name, so what it writes would be lost; %s. "
                 "A script must open the file anew for each line", b->name,
                 b->rank == NO_RANK ? "have the rank write the file itself" : "open the path that kedge_output_path gives, or leave the file to `kedge run --output`");
}

/* The spare serves where there are no attributes. It may have outlived its file. */
static bool is_earlier_runs_file(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES];
  struct stat info;
  int spare = open(kdg_name_left_spare(b, path), O_RDONLY | O_CLOEXEC | O_NONBLOCK), file = kdg_quietly(open(b->place, O_RDONLY | O_CLOEXEC));
  bool same = kdg_has_stamp(file) || (spare >= 0 && !fstat(spare, &info) && kdg_are_equal(spare, 0, file, 0, info.st_size));
  kdg_close(&spare);
  kdg_close(&file);
  return same;
}

/* A script that holds the output has made a file at its name, on whatever machine it runs. */
int kdg_check_no_stranger(const struct run_file *b, char *text) {
  struct stat info;
  bool found;
  if (!b->unvetted || b->t.filled) return KEDGE_OK;
  if (!kdg_look_surely(b->place, &found, &info)) return kdg_output_error(text, "look for", b->name);
  if (!found || !S_ISREG(info.st_mode) || is_earlier_runs_file(b)) return KEDGE_OK;
  if (kdg_check_not_held(b, text)) return KEDGE_EINVAL;
  return kdg_say(text, KEDGE_EINVAL, "the new output \"%s\" would replace a file that Kedge did not write, and that a script may have open; move that file away, "
                 "or start the job with `kedge run`. A script must open the file anew for each line", b->name);
}

static bool is_vacant(const struct run_file *b) {
  struct stat info;
  bool found;
  return !b->t.earlier.count && kdg_look_surely(b->aside, &found, &info) && !found && (b->fed || (kdg_look_surely(b->place, &found, &info) && !found));
}

int kdg_stage_run_file(struct run_file *b, char *text) {
  if (b->fed && !kdg_was_misled(b)) b->seed = b->t.settled ? NO_SEED : kdg_unused_seed_bytes(b);
  if (!b->fed && !b->left && kdg_check_not_held(b, text)) return KEDGE_EINVAL;
  if (!elect_keeper(b) || (!b->t.settled && !kdg_stamp_run(b)) || (b->t.keeper && !b->t.settled && !stage_links(b)))
    return kdg_say(text, KEDGE_ESYSTEM, "cannot make a link for the output \"%s\": %s; an output needs a file system with room, and with symbolic links", b->name, kdg_strerror(errno));
  /* A leader that is cut off from a newer allocation would still call this run current. */
  if (b->lost && b->t.earlier.count) return kdg_say(text, KEDGE_EUNSAFE, "another run has taken the output \"%s\" over; end this one", b->name);
  b->t.outranked = b->t.keeper && !b->t.settled && !is_vacant(b) && kdg_read_claims(b, b->stamp.store).latest > b->stamp.epoch;
  b->t.by = b->t.outranked ? BY_STORE : BY_LEADER;
  b->t.staged_at = kdg_now();
  return KEDGE_OK;
}

static bool remove_earlier_run(const struct run_file *b, const char *run) {
  char turn[RUN_FILE_PATH_BYTES];
  return kdg_remove_run(b, run) && (!remove(kdg_run_entry(b, run, ".turn", turn)) || errno == ENOENT);
}

static bool for_earlier_runs(const struct run_file *b, bool (*action)(const struct run_file *, const char *)) {
  for (size_t i = 0; i < b->t.earlier.count; i++)
    if (!action(b, b->t.earlier.at[i].name)) return false;
  return true;
}

/* Nobody else can open the run's file until it has its rights. A new file of --output gets those with its first rows. */
static bool open_run_directory(const struct run_file *b) {
  char directory[RUN_FILE_PATH_BYTES];
  struct stat home;
  if (stat(b->home, &home)) return false;
  if (!b->fed || b->feed.base || b->t.has_rights || !chmod(b->file, AWAITS_RIGHTS)) chmod(kdg_run_entry(b, b->run, "", directory), home.st_mode & 07755);
  return true;
}

static bool publish_link(const struct run_file *b, const char *ending) {
  char path[RUN_FILE_PATH_BYTES];
  return kdg_rename_surely(kdg_run_entry(b, b->run, ending, path), b->fed ? b->aside : b->place);
}

/* By way of the run's own directory, so that a stale rank cannot. */
static bool remove_neighbour(const struct run_file *b, const char *neighbour) {
  char path[RUN_FILE_PATH_BYTES];
  if (!rename(neighbour, kdg_run_entry(b, b->run, ".ranks/aside", path))) return !remove(path);
  return (errno == EACCES && !rmdir(neighbour)) || errno == ENOENT; /* only root can move the directory of kdg_look_surely */
}

static bool remove_neighbours(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES];
  return (b->fed || remove_neighbour(b, b->aside)) && remove_neighbour(b, kdg_name_left_spare(b, path)) && remove_neighbour(b, kdg_name_beside(b, "anew", path));
}

/* The earlier files stay until a crash can no longer take the name back to them. One of their ranks
 * may be closing just then, and rename its file over the first link. The second comes when none can. */
static int replace_earlier_runs(struct run_file *b, char *text) {
  if (!for_earlier_runs(b, kdg_disarm_run) || !kdg_sync_directory(b->file)) return kdg_output_error(text, "take over", b->name);
  int code = kdg_keep_versions(b, text);
  if (!code && b->fed) code = kdg_note_feed(b, text);
  if (!code && !b->t.spared) code = kdg_renew_spare(b, text);
  if (code) return code;
  if (b->fed && b->t.has_rights) kdg_close_feed(b);
  kdg_show_cuts(b->name);
  bool done = open_run_directory(b) && publish_link(b, ".link1") && kdg_sync_directory(b->place) && remove_neighbours(b) &&
              for_earlier_runs(b, remove_earlier_run) && publish_link(b, ".link2");
  return done ? KEDGE_OK : kdg_output_error(text, "take over", b->name);
}

int kdg_take_over(struct run_file *b, char *text) {
  b->t.live = true;
  int code = b->t.keeper && !b->t.settled ? replace_earlier_runs(b, text) : KEDGE_OK;
  if (code) b->t.staged_at = 0;
  b->t.settled = !code;
  kdg_free_items(&b->t.earlier);
  return code;
}
