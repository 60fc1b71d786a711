/* Whether a program reads a checkpoint at its own paths, of which it tells SCR nothing. inotify sees one node, and a
 * user gets fewer instances than a node has ranks. So the first rank that has a file watches those of its node's ranks.
 * A backup reads files too, so that rank must also have read one itself. */
#include <fcntl.h>
#include <stdio.h>
#include <sys/fanotify.h>
#include <sys/inotify.h>
#include <unistd.h>

#include "dataset.h"

#ifndef FAN_REPORT_FID /* in the headers of Linux before 5.1 */
#define FAN_REPORT_FID 0x200
#endif

static int opens = -1, reads = -1;
static bool blind;

/* fanotify names the reader, for an ordinary user since Linux 5.13. Without it, the rank must have read enough bytes. */
static struct {
  int events;
  int64_t read_before, enough;
} own = {.events = -1};

static int64_t bytes_read(void) {
  long long bytes = 0;
  FILE *io = fopen("/proc/self/io", "re");
  if (io && fscanf(io, "rchar: %lld", &bytes) != 1) bytes = 0;
  if (io) fclose(io);
  return bytes;
}

static void close_own_events(void) {
  if (own.events >= 0) close(own.events);
  own.events = -1;
}

static bool has_read_itself(void) {
  if (own.events < 0) return bytes_read() - own.read_before >= own.enough;
  struct fanotify_event_metadata events[256];
  for (ssize_t bytes; (bytes = read(own.events, events, sizeof events)) > 0;)
    for (const struct fanotify_event_metadata *e = events; FAN_EVENT_OK(e, bytes); e = FAN_EVENT_NEXT(e, bytes))
      if (e->pid == getpid()) return true;
  return false;
}

static struct list watches; /* of opens */
struct watch {
  uint64_t descriptor;
  int rank;
};
static int ranks; /* that have a watched file */

void opened_forget(void) {
  if (opens >= 0) close(opens);
  if (reads >= 0) close(reads);
  close_own_events();
  opens = reads = -1;
  blind = false, ranks = 0;
  list_clear(&watches);
}

/* Tells the node's first rank of each file, and then of an empty path. */
static void send_paths(const struct dataset *d, MPI_Comm node) {
  char path[SCR_MAX_FILENAME];
  FOR_EACH_FILE(f, d)
    if (!S_ISDIR(f.mode) && own_path(f.key, path)) MPI_Send(path, (int)strlen(path) + 1, MPI_CHAR, 0, 0, node);
  MPI_Send("", 1, MPI_CHAR, 0, 0, node);
}

static void watch(const char *path, int rank) {
  int descriptor = inotify_add_watch(opens, path, IN_OPEN | IN_ONESHOT);
  blind |= descriptor < 0 || inotify_add_watch(reads, path, IN_ACCESS | IN_ONESHOT) < 0 ||
           !list_add(&watches, &(struct watch){(uint64_t)descriptor, rank}, sizeof(struct watch));
  if (fanotify_mark(own.events, FAN_MARK_ADD, FAN_ACCESS, AT_FDCWD, path) != 0) close_own_events();
}

static void watch_node(const struct dataset *d, MPI_Comm node) {
  char path[SCR_MAX_FILENAME];
  opens = inotify_init1(IN_NONBLOCK | IN_CLOEXEC), reads = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  own.events = fanotify_init(FAN_REPORT_FID | FAN_NONBLOCK | FAN_CLOEXEC, O_RDONLY), own.read_before = bytes_read(), own.enough = 0;
  FOR_EACH_FILE(f, d) {
    if (S_ISDIR(f.mode) || !own_path(f.key, path)) continue;
    watch(path, 0);
    if (!d->shared && f.bytes / 2 > own.enough) own.enough = f.bytes / 2;
  }
  MPI_Comm_size(node, &ranks);
  for (int rank = 1; rank < ranks; rank++)
    while (MPI_Recv(path, sizeof path, MPI_CHAR, rank, 0, node, MPI_STATUS_IGNORE), *path) watch(path, rank);
  list_sort(&watches, sizeof(struct watch));
}

void opened_watch(const struct dataset *d) {
  opened_forget();
  bool has_file = false;
  FOR_EACH_FILE(f, d) has_file |= !S_ISDIR(f.mode);
  int first = has_file ? dropin.rank : INT_MAX, leader = dropin.rank;
  MPI_Allreduce(MPI_IN_PLACE, &first, 1, MPI_INT, MPI_MIN, dropin.comm);
  MPI_Comm node;
  MPI_Comm_split_type(dropin.comm, has_file ? MPI_COMM_TYPE_SHARED : MPI_UNDEFINED, dropin.rank, MPI_INFO_NULL, &node);
  if (has_file) {
    MPI_Bcast(&leader, 1, MPI_INT, 0, node);
    if (dropin.rank == first) watch_node(d, node);
    else if (leader == first) send_paths(d, node);
    MPI_Comm_free(&node);
  }
  MPI_Barrier(dropin.comm); /* before any rank opens its file */
}

static bool next_event(int watcher, unsigned mask, struct inotify_event *event) {
  while (read(watcher, event, sizeof *event) == sizeof *event)
    if (event->mask & mask) return true;
  return false;
}

static enum reading judge(void) {
  struct inotify_event event;
  bool seen[ranks];
  int opened = 0;
  memset(seen, 0, sizeof seen);
  while (next_event(opens, IN_OPEN, &event)) {
    const struct watch *w = list_find(&watches, (uint64_t)event.wd, sizeof *w);
    if (w && !seen[w->rank]) seen[w->rank] = ++opened;
  }
  /* A file that is mapped into memory is opened, and never seen to be read. */
  bool was_read = next_event(reads, IN_ACCESS, &event), all_opened = opened == ranks;
  return was_read && all_opened && has_read_itself() ? READ : was_read || all_opened || blind ? PERHAPS_READ : NOT_READ;
}

enum reading opened_verdict(void) {
  MPI_Barrier(dropin.comm); /* a slower rank may not have opened its file yet */
  int best = ranks ? judge() : NOT_READ;
  MPI_Allreduce(MPI_IN_PLACE, &best, 1, MPI_INT, MPI_MAX, dropin.comm);
  return best;
}
