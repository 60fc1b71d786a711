/* Whether a program opens a checkpoint at its own paths, of which it tells SCR nothing. Only the
 * first rank that has a file looks, since a user gets fewer inotify instances than a node has ranks. */
#include <sys/inotify.h>
#include <sys/stat.h>
#include <unistd.h>

#include "dataset.h"

static int watcher = -1;

void opened_forget(void) {
  if (watcher >= 0) close(watcher);
  watcher = -1;
}

void opened_watch(const struct dataset *d) {
  opened_forget();
  int first = d->files.bytes ? dropin.rank : INT_MAX;
  MPI_Allreduce(MPI_IN_PLACE, &first, 1, MPI_INT, MPI_MIN, dropin.comm);
  if (dropin.rank != first) return;
  watcher = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  char path[SCR_MAX_FILENAME];
  FOR_EACH_FILE(f, d) {
    if (!S_ISDIR(f.mode) && own_path(f.key, path)) inotify_add_watch(watcher, path, IN_OPEN | IN_ONESHOT);
  }
}

bool opened_any(void) {
  bool seen = false;
  for (struct inotify_event event; !seen && read(watcher, &event, sizeof event) == sizeof event;) seen = event.mask & IN_OPEN;
  return !dropin_everywhere(!seen);
}
