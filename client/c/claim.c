/* A claim lies on the outputs' file system, so a rank that can reach an output can reach the claim. Its place is the highest
 * directory there that the user can write. Whatever a program makes, moves or deletes is below that, so every launch finds
 * the same place for an output, whichever directories exist, and outputs in many directories share one. */
#include "internal.h"
#include "claim.h"

#include <inttypes.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>

enum { LINKS = 40, CLAIM_BYTES = 22 };

struct claim {
  int64_t launch; /* 0 if there is none */
  bool confirmed;
};

static int64_t number_in(const char *variable) {
  const char *text = kdg_env(variable);
  return text && atoll(text) > 0 ? atoll(text) : 0;
}

int64_t kdg_launch_number(void) { return number_in("KEDGE_FENCE"); }

int64_t kdg_strayed_launch(void) { return number_in("KEDGE_STRAYED"); }

/* A launch on one machine has no number, but may follow one that had. */
static int64_t own_claim(void) { return kdg_launch_number() ? kdg_launch_number() : kdg_strayed_launch() + 1; }

int64_t kdg_uptime(void) {
  struct timespec t;
  clock_gettime(CLOCK_BOOTTIME, &t);
  return t.tv_sec * SECOND + t.tv_nsec;
}

static bool is_out_of_reach(void) { return errno == ENOENT || errno == ENOTDIR || errno == ELOOP || errno == EACCES || errno == EPERM || errno == EROFS; }

/* Goes up from an absolute path, and returns false if that is the root. */
static bool ascend(char *path) {
  char *slash = strrchr(path, '/');
  if (!path[1]) return false;
  slash[slash == path] = 0;
  return true;
}

/* Gives the real path of the last directory on the way to an output that exists, and the name of the first that does not, if any.
 * It follows a link even to what is not there yet, since each node may have a link of its own. */
static bool find_nearest(const char *output, char directory[PATH_MAX], char missing[NAME_MAX + 1]) {
  char path[PATH_MAX], target[PATH_MAX];
  bool is_file = true;
  *missing = 0;
  if (snprintf(path, sizeof path, "%s", output) >= PATH_MAX) return errno = ENAMETOOLONG, false;
  for (int links = 0;;) {
    if (!is_file && realpath(path, directory)) return true;
    if (!is_file && !is_out_of_reach()) return false;
    char *name = strrchr(path, '/') + 1;
    ssize_t bytes = links < LINKS ? readlink(path, target, sizeof target) : 0;
    if (bytes < 0 && errno != EINVAL && !is_out_of_reach()) return false;
    if (bytes > 0) {
      if (*target == '/') name = path;
      if (name + bytes >= path + PATH_MAX) return errno = ENAMETOOLONG, false;
      *(char *)mempcpy(name, target, (size_t)bytes) = 0;
      links++;
    } else {
      if (!is_file) snprintf(missing, NAME_MAX + 1, "%.*s", NAME_MAX, name);
      if (!ascend(path) && !is_file) return false;
      is_file = false;
    }
  }
}

/* Jobs may share a directory, so each store has a file of its own. */
static bool name_claim(char path[PATH_MAX], const char *directory, const char *below) {
  int bytes = snprintf(path, PATH_MAX, "%s%s%s/.kedge-launch-%016" PRIx64, directory[1] ? directory : "", *below ? "/" : "", below,
                       kdg_hash(0, kdg_env("KEDGE_STORE_ID")));
  return bytes < PATH_MAX || (errno = ENAMETOOLONG, false);
}

/* Also lists the files of the writable directories from the output's up to the top one, if `way` is given. */
static bool climb(const char *output, struct place *place, struct items *way) {
  char directory[PATH_MAX], missing[NAME_MAX + 1];
  struct stat first, info;
  *place->top = *place->common = *place->lowest = 0;
  if (!find_nearest(output, directory, missing) || stat(directory, &first)) return false;
  for (info = first; info.st_dev == first.st_dev;) {
    if (info.st_mode & S_ISVTX) {
      if (!name_claim(place->common, directory, "")) return false;
      if (*place->top) return true;
      return (!*missing || name_claim(place->top, directory, missing)) && (!way || kdg_add(way, place->common));
    }
    if (!faccessat(AT_FDCWD, directory, W_OK | X_OK, AT_EACCESS)) {
      if (!name_claim(place->top, directory, "") || (way && !kdg_add(way, place->top))) return false;
      if (!*place->lowest) strcpy(place->lowest, place->top);
    } else if (!is_out_of_reach()) {
      return false;
    }
    if (!ascend(directory)) break;
    if (stat(directory, &info)) return is_out_of_reach();
  }
  return true;
}

bool kdg_find_place(const char *output, struct place *place) { return climb(output, place, NULL); }

/* Sets *changed to the time of the last change to the file's directory. Anyone can put a file in a common one. */
static bool read_claim(const char *path, bool common, struct claim *claim, uint64_t *changed) {
  char text[PATH_MAX], *end;
  struct stat info;
  *claim = (struct claim){0}, *changed = 0;
  if (!*path) return true;
  /* NFS remembers that a file was missing until its directory is opened again. */
  strrchr(strcpy(text, path), '/')[1] = 0;
  long fd = syscall(SYS_openat, AT_FDCWD, text, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (!syscall(SYS_fstat, fd, &info)) *changed = (uint64_t)(info.st_ctim.tv_sec * SECOND + info.st_ctim.tv_nsec);
  syscall(SYS_close, fd);
  fd = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW);
  if (fd < 0) return is_out_of_reach();
  bool foreign = common && !syscall(SYS_fstat, fd, &info) && info.st_uid != geteuid();
  long bytes = foreign ? 0 : syscall(SYS_read, fd, text, CLAIM_BYTES);
  syscall(SYS_close, fd);
  if (bytes != CLAIM_BYTES) return bytes >= 0;
  text[bytes] = 0;
  claim->launch = strtoll(text, &end, 10), claim->confirmed = !strcmp(end, " 1\n");
  return true;
}

static bool add_sighting(const char *path, bool common, struct sighting *seen) {
  struct claim claim;
  uint64_t changed;
  if (!read_claim(path, common, &claim, &changed)) return false;
  if (claim.launch > seen->launch) seen->launch = claim.launch;
  if (seen->changed && !common) seen->changed += changed;
  return true;
}

bool kdg_look_at_place(const struct place *place, struct sighting *seen) {
  struct claim top;
  if (!read_claim(place->top, false, &top, &seen->changed)) return false;
  seen->launch = top.launch;
  char path[PATH_MAX];
  for (strcpy(path, place->lowest); strlen(path) > strlen(place->top);) {
    if (!add_sighting(path, false, seen)) return false;
    char *name = strrchr(path, '/');
    memmove(memrchr(path, '/', (size_t)(name - path)), name, strlen(name) + 1);
  }
  return add_sighting(place->common, true, seen);
}

/* Every claim has the same length, so one write replaces another whole. */
static bool write_claim(const char *path, bool confirmed) {
  int fd = open(path, O_WRONLY | O_CREAT | O_CLOEXEC | O_NONBLOCK | O_NOFOLLOW, 0644);
  bool written = fd >= 0 && dprintf(fd, "%019" PRId64 " %d\n", own_claim(), confirmed) == CLAIM_BYTES && !fsync(fd);
  int error = errno;
  kdg_close(&fd);
  return errno = error, written;
}

/* The directories on the way get the claim too, since one may have no room, or a node may mount the file system from
 * further down. The highest that takes it answers for the rest. */
static bool claim_way(const struct items *way, bool common, int64_t earlier, struct items *unconfirmed) {
  int64_t own = own_claim();
  bool written = false;
  int no_room = 0;
  for (size_t i = way->count; i--;) {
    const char *file = way->at[i].name;
    struct claim claim;
    if (!read_claim(file, common, &claim, &(uint64_t){0})) return false;
    bool stale = claim.launch <= kdg_strayed_launch() || (claim.launch > own && claim.launch == earlier);
    if (!stale && claim.confirmed) return true;
    /* If it is a later launch's, this rank's lease ends during the wait. */
    if (!stale && claim.launch >= own) return kdg_add(unconfirmed, file);
    if (write_claim(file, false)) {
      if (!(written = kdg_add(unconfirmed, file))) return false;
    } else if (errno == EDQUOT || errno == ENOSPC) {
      no_room = errno;
    } else if (!is_out_of_reach()) {
      return false;
    }
  }
  return errno = no_room, written || !no_room;
}

static bool claim_above(const char *output, int64_t earlier, struct items *unconfirmed) {
  struct place place;
  struct items way = {0};
  bool claimed = climb(output, &place, &way) && (!way.count || claim_way(&way, !strcmp(way.at[0].name, place.common), earlier, unconfirmed));
  int error = errno;
  kdg_free_items(&way);
  return errno = error, claimed;
}

bool kdg_claim_place(const char *output, int64_t earlier, struct items *unconfirmed) {
  char path[PATH_MAX], beside[PATH_MAX + 1];
  if (!claim_above(output, earlier, unconfirmed)) return false;
  /* A rank that found its place before the program made a link on this path watches the link's. That is too rare to fail for. */
  strcpy(path, output);
  for (bool is_link; is_link = readlink(path, &(char){0}, 1) > 0, ascend(path) && path[1];)
    if (is_link) claim_above(strcat(strcpy(beside, path), "/"), earlier, unconfirmed);
  return true;
}

void kdg_confirm_claims(const struct items *unconfirmed) {
  if (!unconfirmed->count) return;
  int64_t end = kdg_uptime() + LEASE + MARGIN;
  while (clock_nanosleep(CLOCK_BOOTTIME, TIMER_ABSTIME, &(struct timespec){end / SECOND, end % SECOND}, NULL) == EINTR) continue;
  struct claim claim;
  for (const struct item *file = unconfirmed->at; file < unconfirmed->at + unconfirmed->count; file++)
    if (read_claim(file->name, false, &claim, &(uint64_t){0}) && claim.launch == own_claim() && !claim.confirmed) write_claim(file->name, true);
}
