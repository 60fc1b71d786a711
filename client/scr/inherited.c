/* A routed directory that began as a copy may have files that its checkpoint did not write. One program needs those, as a mesh that it
 * writes once. Another would take them for its latest state. Both make the same calls, so the user must say which a program is
 * that reads one. inotify sees one node, so each node's first rank watches them all. */
#include <errno.h>
#include <stdlib.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "own.h"

enum { UNSET = -1 };
static int setting;

static struct strings keys; /* of all ranks */
static int events = -1;
static const char *unwatched;

bool inherited_read_setting(void) { return setting = UNSET, settings_flag("SCR_KEDGE_INHERIT", &setting); }

bool directories_inherit(void) { return setting != 0; }

bool inherited_drop(struct dataset *d) {
  struct list hashes = {0};
  struct dataset kept = {0};
  bool ok = true;
  FOR_EACH_STRING(key, d->inherited) ok = ok && list_add(&hashes, &(uint64_t){hash_of(key)}, sizeof(uint64_t));
  list_sort(&hashes, sizeof(uint64_t));
  FOR_EACH_FILE(f, d) ok = ok && (list_find(&hashes, hash_of(f.key), sizeof(uint64_t)) || dataset_add_file(&kept, &f));
  free(d->files.argz);
  d->files = kept.files;
  list_clear(&hashes);
  return ok;
}

void inherited_forget(void) {
  if (events >= 0) close(events);
  free(keys.argz);
  keys = (struct strings){0}, events = -1, unwatched = NULL;
}

/* A file that is watched already gets the same number again. */
static int watch(const char *key) {
  char path[SCR_MAX_FILENAME];
  return own_path(key, path) ? inotify_add_watch(events, path, IN_ACCESS | IN_CLOSE_NOWRITE) : -1;
}

bool inherited_watch(const struct dataset *d) {
  struct list all = {0};
  inherited_forget();
  if (!on_any_rank(setting == UNSET && d->inherited.bytes)) return true;
  if (!list_share(&(struct list){d->inherited.argz, d->inherited.bytes, 0}, &all, true)) return false;
  keys = (struct strings){all.at, all.bytes};
  MPI_Comm node;
  int place;
  MPI_Comm_split_type(dropin.comm, MPI_COMM_TYPE_SHARED, dropin.rank, MPI_INFO_NULL, &node);
  MPI_Comm_rank(node, &place);
  MPI_Comm_free(&node);
  if (place == 0) events = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  FOR_EACH_STRING(key, keys)
    if (place == 0 && !unwatched && watch(key) < 0 && errno != ENOENT) unwatched = key;
  MPI_Barrier(dropin.comm); /* before any rank reads */
  return true;
}

static const char *first_read(void) {
  for (struct inotify_event event; events >= 0 && read(events, &event, sizeof event) == sizeof event;) {
    if (!(event.mask & (IN_ACCESS | IN_CLOSE_NOWRITE | IN_Q_OVERFLOW))) continue;
    FOR_EACH_STRING(key, keys)
      if (watch(key) == event.wd) return key;
    return keys.argz; /* the one that was read has gone since */
  }
  return unwatched;
}

bool inherited_are_unread(const struct dataset *d) {
  char path[SCR_MAX_FILENAME] = "";
  if (!keys.bytes) return true;
  const char *key = first_read();
  if (key) own_path(key, path);
  inherited_forget();
  return !dropin_share_first(path, sizeof path) ||
         dropin_tell(
             "the restart may have read files such as %s, which %s did not write, and which are left in its directory from before. "
             "If the program needs those, set SCR_KEDGE_INHERIT=1. To move them to .kedge-kept, and begin each such directory empty, set SCR_KEDGE_INHERIT=0",
             path, d->name);
}
