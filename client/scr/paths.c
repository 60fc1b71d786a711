#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "dataset.h"

static char prefix_dir[SCR_MAX_FILENAME]; /* empty for the root */
static char own_dir[SCR_MAX_FILENAME], first_dir[SCR_MAX_FILENAME]; /* the two that it can be */
static char real_dir[SCR_MAX_FILENAME];
static int common_up, up_now; /* how many levels above the first rank's prefix the directory is that holds every rank's */
static uint64_t prefix_hash, hash_of_store, job_hash;

static bool too_long(const char *name) {
  return dropin_fail("the full path of %.200s is over %d bytes; shorten it", name, SCR_MAX_FILENAME - 1);
}

/* Makes name absolute, without ".", ".." or a last slash. It need not exist. */
static bool absolute(const char *name, char path[SCR_MAX_FILENAME]) {
  char result[2 * PATH_MAX] = "", real[PATH_MAX];
  if (strlen(name) >= SCR_MAX_FILENAME) return too_long(name);
  if (*name != '/' && !getcwd(result, PATH_MAX)) return dropin_fail("find the working directory: %m");
  for (const char *part = name; *(part += strspn(part, "/")); part += strcspn(part, "/")) {
    size_t length = strcspn(part, "/");
    if (!strcmp(result, "/")) *result = 0;
    if (length == 2 && !strncmp(part, "..", 2)) {
      /* After a symbolic link, ".." is the parent of its target. */
      if (realpath(result, real)) strcpy(result, real);
      if (strrchr(result, '/')) *strrchr(result, '/') = 0;
    } else if (length != 1 || *part != '.') {
      strncat(strcat(result, "/"), part, length);
    }
  }
  if (strlen(result) >= SCR_MAX_FILENAME) return too_long(name);
  strcpy(path, strcmp(result, "/") ? result : "");
  return true;
}

bool set_prefix(const char *dir) { return absolute(dir, prefix_dir); }

const char *prefix(void) { return prefix_dir; }

/* How many bytes of path name the directory, or -1. Either may be spelt through a symbolic link. */
static int length_within(const char *dir, char *path) {
  size_t length = strlen(dir);
  if (!strncmp(path, dir, length) && path[length] == '/') return (int)length;
  struct stat wanted, found;
  if (stat(dir, &wanted) != 0) return -1;
  for (char *slash = path; *path && (slash = strchr(slash + 1, '/'));) {
    *slash = 0;
    bool same = stat(path, &found) == 0 && found.st_dev == wanted.st_dev && found.st_ino == wanted.st_ino;
    *slash = '/';
    if (same) return (int)(slash - path);
  }
  return -1;
}

bool root_key_of(const char *name, char key[KEY_BYTES]) { return absolute(name, stpcpy(key, "root")); }

/* How many bytes of dir name the directory so many levels above it. */
static int length_above(const char *dir, int up) {
  int length = (int)strlen(dir);
  while (up > 0 && length > 0) up -= dir[--length] == '/';
  return length;
}

static bool is_in(const char *path, const char *dir, int length) { return !strncmp(path, dir, length) && (path[length] == '/' || !path[length]); }

bool key_of(const char *name, char key[KEY_BYTES]) {
  char path[SCR_MAX_FILENAME];
  if (!absolute(name, path)) return false;
  int length = length_within(prefix_dir, path), common = length_above(prefix_dir, up_now);
  if (length < 0 && up_now && common && is_in(path, prefix_dir, common) && path[common]) return snprintf(key, KEY_BYTES, "up%d%s", up_now, path + common) > 0;
  snprintf(key, KEY_BYTES, "%s%s", length < 0 ? "root" : "prefix", path + (length < 0 ? 0 : length));
  return true;
}

bool former_key_of(const struct dataset *d, const char *name, char key[KEY_BYTES]) {
  char path[SCR_MAX_FILENAME];
  int length = *d->home && strcmp(d->home, real_dir) && absolute(name, path) ? length_within(d->home, path) : -1;
  return length >= 0 && snprintf(key, KEY_BYTES, "prefix%s", path + length) > 0;
}

bool is_below_prefix(const char *key) { return *key == 'p'; }

bool own_path(const char *key, char path[SCR_MAX_FILENAME]) {
  const char *rest = key + strcspn(key, "/");
  int length = *key == 'r' ? 0 : length_above(prefix_dir, *key == 'u' ? atoi(key + 2) : 0);
  return snprintf(path, SCR_MAX_FILENAME, "%.*s%s", length, prefix_dir, rest) < SCR_MAX_FILENAME || too_long(rest);
}

void identify_prefix(void) {
  char real[PATH_MAX];
  const char *store = getenv("KEDGE_STORE"), *job = getenv("KEDGE_JOB");
  strcpy(real_dir, realpath(prefix_dir, real) && strlen(real) < sizeof real_dir ? real : prefix_dir);
  uint64_t hashes[2] = {hash_of(store ? store : ""), hash_of(job ? job : "")};
  MPI_Bcast(real_dir, sizeof real_dir, MPI_CHAR, 0, dropin.comm);
  MPI_Bcast(hashes, 2, MPI_UINT64_T, 0, dropin.comm);
  prefix_hash = hash_of(real_dir), hash_of_store = hashes[0], job_hash = prefix_hash ^ 3 * hashes[0] ^ 5 * hashes[1];
  strcpy(own_dir, prefix_dir);
  MPI_Bcast(prefix_dir, sizeof prefix_dir, MPI_CHAR, 0, dropin.comm);
  strcpy(first_dir, prefix_dir);
  for (up_now = 0; !is_in(own_dir, first_dir, length_above(first_dir, up_now));) up_now++;
  MPI_Allreduce(&up_now, &common_up, 1, MPI_INT, MPI_MAX, dropin.comm);
  up_now = common_up;
}

void use_own_prefix(bool own) { strcpy(prefix_dir, own ? own_dir : first_dir), up_now = own ? 0 : common_up; }

const char *real_prefix(void) { return real_dir; }

uint64_t store_hash(void) { return hash_of_store; }

bool is_of_another_job(const struct dataset *d) {
  char real[PATH_MAX];
  return d->store != hash_of_store && realpath(d->home, real) && strcmp(real, real_dir);
}

uint64_t key_hash(const char *key) { return hash_of(key) ^ (is_below_prefix(key) ? 0 : prefix_hash); }

uint64_t path_hash(const char *key) {
  char path[SCR_MAX_FILENAME], common[KEY_BYTES];
  if (!strcmp(prefix_dir, first_dir) && (up_now == common_up || is_below_prefix(key))) return key_hash(key);
  bool ok = own_path(key, path);
  use_own_prefix(false);
  ok = ok && key_of(path, common);
  use_own_prefix(true);
  return key_hash(ok ? common : key);
}

unsigned job_mark(void) { return (unsigned)((job_hash ^ job_hash << MARK_SHIFT) >> MARK_SHIFT); }

struct file routed_file(const char *key) {
  const char *slash = strrchr(key, '/');
  return (struct file){.key = key, .base = (int)(slash ? slash - key : (long)strlen(key)), .slot = hash_of(key)};
}

bool staging_dir(const struct dataset *d, const struct file *f, int up, char path[SCR_MAX_FILENAME]) {
  char key[2 * KEY_BYTES];
  snprintf(key, sizeof key, "%.*s/.kedge-new/%" PRIx64 "/%" PRIx64, f->base, f->key, d->token, f->slot);
  while (up-- > 0) *strrchr(key, '/') = 0;
  return own_path(key, path);
}

bool staged_path(const struct dataset *d, const struct file *f, char path[SCR_MAX_FILENAME]) {
  if (!staging_dir(d, f, 0, path)) return false;
  if (strlen(path) + strlen(f->key + f->base) >= SCR_MAX_FILENAME) return too_long(f->key);
  strcat(path, f->key + f->base);
  return true;
}

bool make_staged_path(const struct dataset *d, const struct file *f, bool put_back, char path[SCR_MAX_FILENAME]) {
  if (put_back && !(staging_dir(d, f, 2, path) && dropin_make_private_parents(path))) return false;
  /* Other users' jobs may stage their files in the same .kedge-new. */
  return staging_dir(d, f, 1, path) && dropin_make_parents(path) && staged_path(d, f, path) && dropin_make_private_parents(path);
}
