/* Tells a rank that opens a file of --output for each row from a script that does so with what the rank prints.
 * fanotify names the process that has written or closed a file, and needs no privilege to tell the one which asks from the others. */
#include "private.h"

#include <sys/fanotify.h>

/* FAN_REPORT_DFID_NAME, which older headers lack, and where such an event's file handle lies after its fixed part. */
enum { REPORT_NAMES = 0xc00, HANDLE_OFFSET = 12, WRITTEN_AND_CLOSED = FAN_MODIFY | FAN_CLOSE_WRITE };

static int listen_to(const char *path, uint64_t events) {
  int fd = fanotify_init(FAN_CLASS_NOTIF | FAN_CLOEXEC | FAN_NONBLOCK | REPORT_NAMES, O_RDONLY);
  if (fd >= 0 && fanotify_mark(fd, FAN_MARK_ADD, events, AT_FDCWD, path)) kdg_close(&fd);
  return fd;
}

static int listen_beside(const char *place, uint64_t events) {
  char directory[RUN_FILE_PATH_BYTES];
  snprintf(directory, sizeof directory, "%.*s/", (int)(strrchr(place, '/') - place), place);
  return listen_to(directory, events | FAN_EVENT_ON_CHILD);
}

int kdg_listen_for_closes(const char *place) { return listen_beside(place, FAN_CLOSE_WRITE); }

/* The directory also tells of its other files, and of a deleted one that had the name. */
int kdg_listen_for_writers(const char *place) { return (access(place, F_OK) ? listen_beside : listen_to)(place, WRITTEN_AND_CLOSED); }

/* The kernel merges what one process has done to one file since the last read. */
void kdg_hear(int listener, const char *place, struct heard *heard) {
  _Alignas(8) char events[8192];
  struct fanotify_event_metadata event;
  for (ssize_t bytes; listener >= 0 && (bytes = read(listener, events, sizeof events)) > 0;) {
    for (const char *at = events; at < events + bytes; at += event.event_len) {
      memcpy(&event, at, sizeof event);
      if (event.event_len == event.metadata_len) continue;
      const struct file_handle *directory = (const void *)(at + event.metadata_len + HANDLE_OFFSET);
      if (strcmp((const char *)directory->f_handle + directory->handle_bytes, strrchr(place, '/') + 1)) continue;
      bool own = event.pid == getpid();
      heard->own_close |= own && event.mask & FAN_CLOSE_WRITE;
      heard->other_write |= !own && event.mask & FAN_MODIFY;
      heard->other_row |= !own && (event.mask & WRITTEN_AND_CLOSED) == WRITTEN_AND_CLOSED;
    }
    if ((size_t)bytes < sizeof events / 2) break; /* the queue was empty, and busy neighbours could refill it for ever */
  }
}
