/* Makes and removes a run's own file for an output. */
#include "run_file.h"
#include "../base/ulimits.h"

#include <dirent.h>
#include <inttypes.h>

enum { MOST_LINKS = 40, LONGEST_STEM = 240, REMOVAL_TRIES = 1000 };

static const char *last_part(const char *path) { return strrchr(path, '/') + 1; }

/* Names a hidden neighbour of a file. */
static const char *name_hidden(const char *place, const char *ending, char path[RUN_FILE_PATH_BYTES]) {
  const char *base = last_part(place);
  if (strlen(base) <= LONGEST_STEM) snprintf(path, RUN_FILE_PATH_BYTES, "%.*s.%s%s", (int)(base - place), place, base, ending);
  else snprintf(path, RUN_FILE_PATH_BYTES, "%.*s.%016" PRIx64 "%s", (int)(base - place), place, kdg_hash(0, base), ending);
  return path;
}

/* Returns the run that a link's text names, followed by a slash, or NULL if the link is not Kedge's. */
static const char *run_in_link(const char *place, const char *target) {
  char path[RUN_FILE_PATH_BYTES];
  const char *home = last_part(name_hidden(place, ".kedge", path)), *run = target + strlen(home) + 1;
  return !strncmp(target, home, strlen(home)) && run[-1] == '/' && strspn(run, "0123456789abcdef") == RUN_DIGITS && run[RUN_DIGITS] == '/' ? run : NULL;
}

bool kdg_linked_run(const struct run_file *b, const char *link, char run[RUN_DIGITS + 1]) {
  char target[PATH_MAX] = "";
  const char *named = readlink(link, target, sizeof target - 1) > 0 ? run_in_link(b->place, target) : NULL;
  if (named) snprintf(run, RUN_DIGITS + 1, "%.*s", RUN_DIGITS, named);
  return named;
}

/* To try to make a name has NFS and FUSE look it up anew, even if it exists. It is tried with a directory, since to remove that can harm no file. */
bool kdg_look_surely(const char *path, bool *found, struct stat *info) {
  for (int64_t deadline = kdg_after(CACHE_PATIENCE); kdg_now() < deadline; usleep(100000)) {
    *found = false;
    if (!mkdir(path, S_ISVTX)) return rmdir(path), true;
    int refusal = errno;
    if (!lstat(path, info)) {
      if (!(*found = !kdg_is_probe(info))) rmdir(path);
      return true;
    }
    if (errno != ENOENT && errno != ESTALE) return false;
    if ((errno = refusal) != EEXIST) return errno == ENOSPC || errno == EDQUOT || errno == EACCES || errno == EROFS; /* none is given for a name that exists */
  }
  return errno = ESTALE, false;
}

bool kdg_rename_surely(const char *from, const char *to) {
  struct stat info;
  for (int64_t deadline = kdg_after(CACHE_PATIENCE); rename(from, to);) {
    if (errno != EISDIR || kdg_now() > deadline) return false;
    if (lstat(to, &info) || !S_ISDIR(info.st_mode)) usleep(1000);
    else if (kdg_is_probe(&info)) rmdir(to);
    else return errno = EISDIR, false;
  }
  return true;
}

static bool make_synced_directory(const char *path) { return mkdir(path, 0777) ? errno == EEXIST : kdg_sync_directory(path); }

static bool make_directories_above(char *path) {
  char *slash = strrchr(path, '/');
  *slash = 0;
  bool made = slash == path || !access(path, F_OK) || (errno == ENOENT && make_directories_above(path) && make_synced_directory(path));
  *slash = '/';
  return made;
}

/* Follows the user's links, even one that leads to no file yet. */
static bool find_place(const char *name, bool making, char place[RUN_FILE_PATH_BYTES]) {
  char path[2 * RUN_FILE_PATH_BYTES], directory[PATH_MAX];
  snprintf(path, sizeof path, "%s", name);
  for (int links = 0; links < MOST_LINKS; links++) {
    char target[PATH_MAX] = "", *slash = strrchr(path, '/');
    if (strlen(slash + 1) > NAME_MAX) return errno = ENAMETOOLONG, false;
    if (making && !make_directories_above(path)) return false;
    *slash = 0;
    if (!realpath(*path ? path : "/", directory)) return false;
    snprintf(place, RUN_FILE_PATH_BYTES, "%s/%.255s", directory[1] ? directory : "", slash + 1);
    if (readlink(place, target, sizeof target - 1) < 0) return errno == EINVAL || errno == ENOENT;
    if (run_in_link(place, target) || kdg_is_shield_text(target)) return true;
    snprintf(path, sizeof path, "%s/%s", *target == '/' ? "" : directory, target);
  }
  return errno = ELOOP, false;
}

const char *kdg_run_entry(const struct run_file *b, const char *run, const char *ending, char path[RUN_FILE_PATH_BYTES]) {
  snprintf(path, RUN_FILE_PATH_BYTES, "%s/%s%s", b->home, run, ending);
  return path;
}

const char *kdg_run_file(const struct run_file *b, const char *run, char path[RUN_FILE_PATH_BYTES]) { return kdg_run_entry(b, run, last_part(b->place) - 1, path); }

const char *kdg_name_beside(const struct run_file *b, const char *kind, char path[RUN_FILE_PATH_BYTES]) {
  const char *base = last_part(b->home);
  snprintf(path, RUN_FILE_PATH_BYTES, "%.*s%s-%s", (int)(base - b->home), b->home, base + 1, kind);
  return path;
}

const char *kdg_link_text(const struct run_file *b) { return b->file + (last_part(b->place) - b->place); }

static char *add_path(char **end, const char *path) {
  char *start = *end;
  *end = stpcpy(start, path) + 1;
  return start;
}

/* Kedge believes these, and puts rows in them. */
static int check_neighbours(const struct run_file *b, char *text) {
  static const char *const kinds[] = {NULL, NULL, "spare", "cuts", "old", "anew"};
  for (size_t i = 0; i < sizeof kinds / sizeof *kinds; i++) {
    char path[RUN_FILE_PATH_BYTES];
    struct stat info;
    const char *neighbour = kinds[i] ? kdg_name_beside(b, kinds[i], path) : i ? b->seed_note : b->home;
    if (lstat(neighbour, &info) || kedge_is_own(&info, b->place)) continue;
    kdg_say(text, KEDGE_EINVAL, "%s belongs to another user; have it removed, or give the output \"%s\" another name or directory", neighbour, b->name);
    return errno = EPERM, KEDGE_EINVAL;
  }
  return KEDGE_OK;
}

int kdg_new_run_file(const char *name, const char *run, int rank, struct run_file **run_file, char *text) {
  char place[RUN_FILE_PATH_BYTES], path[RUN_FILE_PATH_BYTES];
  struct run_file *b = *run_file = find_place(name, rank != NO_RANK, place) ? calloc(1, sizeof *b + strlen(name) + 7 * strlen(place) + 224) : NULL;
  if (!b) return kdg_output_error(text, "find or make the directory of", name);
  b->rank = rank, b->seed = NO_SEED, b->feed.fd = b->closes = b->writers = b->shield = -1;
  snprintf(b->run, sizeof b->run, "%016" PRIx64, kdg_hash(0, run));
  char *end = b->paths;
  b->name = add_path(&end, name), b->place = add_path(&end, place);
  b->aside = add_path(&end, name_hidden(place, ".kedge-aside", path));
  b->seed_note = add_path(&end, name_hidden(place, ".kedge-seed", path));
  b->home = add_path(&end, name_hidden(place, ".kedge", path));
  b->file = add_path(&end, kdg_run_file(b, b->run, path));
  b->hidden = add_path(&end, kdg_run_entry(b, b->run, ".live", path));
  int code = check_neighbours(b, text);
  if (code) free(b), *run_file = NULL;
  return code;
}

const char *kdg_name_member(const struct run_file *b, char path[RUN_FILE_PATH_BYTES]) {
  char ending[32];
  snprintf(ending, sizeof ending, ".ranks/%d", b->rank);
  return kdg_run_entry(b, b->run, ending, path);
}

static bool touch_file(const char *path) {
  int fd = open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0666);
  return fd >= 0 && !close(fd);
}

static bool is_evicted(const struct run_file *b) {
  char path[RUN_FILE_PATH_BYTES];
  return access(kdg_name_member(b, path), F_OK) && (errno == ENOENT || errno == ESTALE);
}

int kdg_tell_of_eviction(const struct run_file *b, char *text) {
  return kdg_say(text, KEDGE_ESYSTEM, "this run's file for the output \"%s\" has gone, since its directory was deleted or another run has taken the output over; "
                 "if it was deleted on purpose, ask for the output's path again", b->name);
}

int kdg_check_run_file(const struct run_file *b, char *text) { return is_evicted(b) ? kdg_tell_of_eviction(b, text) : KEDGE_OK; }

void kdg_end_tenure(struct run_file *b) {
  kdg_free_items(&b->t.earlier);
  b->t = (struct tenure){0};
}

int kdg_join_run_file(struct run_file *b, char *text) {
  char path[RUN_FILE_PATH_BYTES];
  if (b->t.joined && !is_evicted(b)) return KEDGE_OK;
  b->lost |= b->t.settled;
  kdg_end_tenure(b);
  struct stat info;
  b->t.inherited = !access(kdg_name_member(b, path), F_OK) && !stat(b->file, &info) && info.st_size;
  /* A rank that leaves may remove an empty directory at any moment, and this node's cache may deny one that another has made. */
  for (int64_t deadline = kdg_after(CACHE_PATIENCE);; usleep(10000)) {
    b->t.joined = kdg_make_own_directory(b->home, 0755) && (!mkdir(kdg_run_entry(b, b->run, ".ranks", path), 0700) || errno == EEXIST) && touch_file(kdg_name_member(b, path)) &&
                  kdg_make_own_directory(kdg_run_entry(b, b->run, "", path), 0700) && touch_file(b->file);
    if (b->t.joined || (errno != ENOENT && errno != ESTALE) || kdg_now() > deadline) break;
  }
  if (b->t.joined) return KEDGE_OK;
  return kdg_say(text, KEDGE_ESYSTEM, "cannot make this run's file for the output \"%s\": %s; an output needs a directory that you can write in", b->name, kdg_strerror(errno));
}

/* The name may have a directory that kdg_look_surely has left. */
static bool is_unlinked(const char *path) { return !remove(path) || errno == ENOENT; }

bool kdg_disarm_run(const struct run_file *b, const char *run) {
  char path[RUN_FILE_PATH_BYTES];
  if (!is_unlinked(kdg_run_entry(b, run, ".link1", path)) || !is_unlinked(kdg_run_entry(b, run, ".link2", path))) return false;
  kdg_run_entry(b, run, ".ranks", path);
  for (int tries = 0; rmdir(path) && errno != ENOENT; usleep(tries++ ? 10000 : 0)) {
    DIR *ranks = (errno == ENOTEMPTY || errno == EEXIST) && tries < REMOVAL_TRIES ? opendir(path) : NULL;
    if (!ranks) return errno == ENOENT;
    for (const struct dirent *e; (e = readdir(ranks));)
      if (unlinkat(dirfd(ranks), e->d_name, 0) && errno == EISDIR) unlinkat(dirfd(ranks), e->d_name, AT_REMOVEDIR);
    closedir(ranks);
  }
  return true;
}

/* A stale rank may make its file again meanwhile. Only the server's answer to rmdir shows that it no longer can. */
static bool remove_run_directory(const struct run_file *b, const char *run) {
  char file[RUN_FILE_PATH_BYTES], directory[RUN_FILE_PATH_BYTES], other[RUN_FILE_PATH_BYTES];
  kdg_run_file(b, run, file), kdg_run_entry(b, run, "", directory), kdg_run_entry(b, run, ".old", other);
  for (int tries = 0; tries < REMOVAL_TRIES; tries++) {
    /* NFS leaves a file that is open on this node in its directory, under another name. */
    if ((rename(file, other) && errno != ENOENT) || !is_unlinked(other)) return false;
    if (!rmdir(directory) || errno == ENOENT) return true;
    if (errno != ENOTEMPTY && errno != EEXIST) return false;
  }
  /* The program has put files of its own there. */
  snprintf(other, sizeof other, "%s.cut-%s", b->place, run);
  return !rename(directory, other);
}

bool kdg_remove_run(const struct run_file *b, const char *run) {
  static const char *const endings[] = {".fed-new", ".fed", ".live", ".spare-new", ".spare", ".left", ".keeper", ".epoch"};
  char path[RUN_FILE_PATH_BYTES];
  bool removed = kdg_disarm_run(b, run) && remove_run_directory(b, run);
  for (size_t i = 0; removed && i < sizeof endings / sizeof *endings; i++) removed = is_unlinked(kdg_run_entry(b, run, endings[i], path));
  bool own = b->rank != NO_RANK && !strcmp(run, b->run);
  if (!removed || own) return removed;
  kdg_remove_guards(b, run);
  return is_unlinked(kdg_run_entry(b, run, ".latch", path));
}
