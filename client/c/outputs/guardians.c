/* A rank cuts back or puts back the outputs that it guards after the restore's verdict, when the other ranks are already free to name them.
 * So before the verdict it makes the entry RUN.guards/COURSE.RANK, and a rank that names the output in that course waits until all such have gone.
 * A rank that is still in an earlier course does not wait, since the verdict may be waiting for it. */
#include "private.h"

#include <dirent.h>
#include <inttypes.h>

/* A guardian may have many other files to copy first. One that dies has failed the run. */
#define GUARD_PATIENCE (15 * CACHE_PATIENCE)

enum { GUARD_NAME_BYTES = 48, GUARD_PAUSE_US = 10000 };

static bool make_guard(const struct run_file *b, const char *guard) {
  char directory[RUN_FILE_PATH_BYTES];
  kdg_run_entry(b, b->run, ".guards", directory);
  return kdg_make_own_directory(b->home, 0755) && (!mkdir(directory, 0700) || errno == EEXIST) &&
         (!symlink("guard", guard) || errno == EEXIST);
}

int kdg_post_guard(kedge_t *k, const struct run_file *b) {
  char ending[GUARD_NAME_BYTES], guard[RUN_FILE_PATH_BYTES], why[KEDGE_ERROR_BYTES];
  if (k->size == 1) return KEDGE_OK;
  snprintf(ending, sizeof ending, ".guards/%016" PRIx64 ".%d", kdg_stint_of(k).course + 1, k->rank);
  if (!kdg_add(&k->outputs->guards, kdg_run_entry(b, b->run, ending, guard))) return kdg_fail_errno(k, "list the guarded outputs");
  /* A rank that leaves may remove an empty directory at any moment. */
  for (int64_t deadline = kdg_after(CACHE_PATIENCE); !make_guard(b, guard); usleep(GUARD_PAUSE_US)) {
    bool vanished = errno == ENOENT || errno == ESTALE;
    if (!vanished || kdg_now() > deadline) return kdg_fail(k, kdg_output_error(why, "guard", b->name), "%s", why);
  }
  return KEDGE_OK;
}

/* If this fails, the rank that waits tells of it. */
void kdg_lift_guards(kedge_t *k) {
  char path[RUN_FILE_PATH_BYTES];
  FOR_ITEMS(guard, &k->outputs->guards) {
    unlink(strcpy(path, guard->name));
    for (int above = 0; above < 2; above++) *strrchr(path, '/') = 0, rmdir(path);
  }
  kdg_free_items(&k->outputs->guards);
}

/* A listing that fails proves nothing, so it counts as a guard. */
static bool has_guardian(const struct run_file *b, uint64_t course) {
  char path[RUN_FILE_PATH_BYTES];
  DIR *guards = opendir(kdg_run_entry(b, b->run, ".guards", path));
  if (!guards) return errno != ENOENT;
  bool found = false;
  for (const struct dirent *e; !found && (errno = 0, e = readdir(guards));) found = strtoull(e->d_name, NULL, 16) == course;
  found |= errno && errno != ENOENT;
  closedir(guards);
  return found;
}

int kdg_await_guards(const struct run_file *b, uint64_t course, char *text) {
  for (int64_t deadline = kdg_after(GUARD_PATIENCE); has_guardian(b, course); usleep(GUARD_PAUSE_US))
    if (kdg_now() > deadline)
      return kdg_say(text, KEDGE_ETIMEOUT, "another rank has stood still as it cut back the output \"%s\"; "
                     "check its file system, and run the job again", b->name);
  return KEDGE_OK;
}

/* Those of another run hold nobody up, so they may stay. */
void kdg_remove_guards(const struct run_file *b, const char *run) {
  char path[RUN_FILE_PATH_BYTES];
  DIR *guards = opendir(kdg_run_entry(b, run, ".guards", path));
  if (!guards) return;
  for (const struct dirent *e; (e = readdir(guards));) unlinkat(dirfd(guards), e->d_name, 0);
  closedir(guards);
  rmdir(path);
}
