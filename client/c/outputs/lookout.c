/* Notices a program that writes a short seed again from its start, with the same bytes.
 *
 * A Fortran unit ends its file after the first record that it writes there. Within one page, the signs of seed.c do not show that,
 * and once the equal rows have outgrown the seed, nothing does. So the file's length is looked at before a binding flushes it,
 * and by a thread after each write, until the file has been cut or has grown. See journal/bugs/equal-rows-outgrow-seed.md. */
#include "private.h"

#include <sys/inotify.h>

struct lookout {
  int fd, events, watch; /* in the I/O thread's table */
  bool has_thread;
  pthread_t thread;
  int64_t seed, first_record[2]; /* in bytes: as a line, and as an unformatted record */
  struct timespec modified;
  _Atomic bool ended_at[2]; /* the file has been seen to end after that record */
};

/* Returns false once there is nothing more to see. */
bool kdg_look_out(struct lookout *l, int fd) {
  struct stat info;
  if (!l || fstat(fd, &info)) return false;
  bool touched = info.st_mtim.tv_sec != l->modified.tv_sec || info.st_mtim.tv_nsec != l->modified.tv_nsec;
  for (int form = 0; form < 2; form++)
    if (info.st_size == l->first_record[form] && (touched || info.st_size < l->seed)) l->ended_at[form] = true;
  return info.st_size == l->seed;
}

static void *follow_writes(void *lookout) {
  struct lookout *l = lookout;
  struct inotify_event event;
  while (read(l->events, &event, sizeof event) > 0 && !(event.mask & IN_IGNORED) && kdg_look_out(l, l->fd)) {}
  return NULL;
}

static void measure_first_record(struct lookout *l, int fd) {
  char seed[SHORT_SEED_BYTES];
  int32_t marker = -1;
  ssize_t bytes = pread(fd, seed, sizeof seed, 0);
  const char *end = bytes > 0 ? memchr(seed, '\n', (size_t)bytes) : NULL;
  if (bytes >= (ssize_t)sizeof marker) memcpy(&marker, seed, sizeof marker);
  if ((uint32_t)marker > (uint64_t)l->seed) marker = (int32_t)__builtin_bswap32((uint32_t)marker);
  l->first_record[0] = end ? end - seed + 1 : -1;
  l->first_record[1] = (uint32_t)marker <= (uint64_t)l->seed ? marker + 2 * (int64_t)sizeof marker : -1;
}

/* A file that is open at the restore is moved to its end, and needs none. If the user has no inotify instance left, only the binding looks. */
void kdg_post_lookout(struct run_file *b, int fd) {
  if (b->open || b->feed.skipped > (int64_t)kdg_page() || !(b->lookout || (b->lookout = calloc(1, sizeof *b->lookout)))) return;
  struct lookout *l = b->lookout;
  l->seed = b->feed.skipped, l->modified = b->feed.modified;
  measure_first_record(l, fd);
  l->fd = open(b->place, O_PATH | O_CLOEXEC), l->events = inotify_init1(IN_CLOEXEC), l->watch = inotify_add_watch(l->events, b->place, IN_MODIFY);
  l->has_thread = l->watch >= 0 && !kedge_start_thread(&l->thread, follow_writes, l, "kedge-lookout");
  if (!l->has_thread) kdg_close(&l->events), kdg_close(&l->fd);
}

/* Only a unit is known to have begun at the file's start. Without one, the file must at least have become shorter. */
bool kdg_saw_first_record_end_file(const struct run_file *b) {
  const struct lookout *l = b->lookout;
  const int form = b->unit == UNFORMATTED_UNIT;
  if (!l || b->unit == DIRECT_UNIT) return false;
  return l->ended_at[form] && (b->unit != NO_UNIT || l->first_record[form] < l->seed);
}

void kdg_recall_lookout(struct lookout *l) {
  if (!l) return;
  if (l->has_thread) inotify_rm_watch(l->events, l->watch), pthread_join(l->thread, NULL), kdg_close(&l->events), kdg_close(&l->fd);
  l->has_thread = l->ended_at[0] = l->ended_at[1] = false, l->first_record[0] = l->first_record[1] = -1;
}
