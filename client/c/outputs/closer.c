/* Tells a rank that opens a file of --output for each row from a script that does so with what the rank prints.
 * fanotify names the process that has closed a file, and needs no privilege if that is the one which asks. */
#include "private.h"

#include <sys/fanotify.h>

/* FAN_REPORT_DFID_NAME, which older headers lack, and where such an event's file handle lies after its fixed part. */
enum { REPORT_NAMES = 0xc00, HANDLE_OFFSET = 12 };

int kdg_listen_for_closes(const char *place) {
  char directory[BERTH_PATH_BYTES];
  snprintf(directory, sizeof directory, "%.*s/", (int)(strrchr(place, '/') - place), place);
  int fd = fanotify_init(FAN_CLASS_NOTIF | FAN_CLOEXEC | FAN_NONBLOCK | REPORT_NAMES, O_RDONLY);
  if (fd >= 0 && fanotify_mark(fd, FAN_MARK_ADD, FAN_CLOSE_WRITE | FAN_EVENT_ON_CHILD, AT_FDCWD, directory)) kdg_close(&fd);
  return fd;
}

bool kdg_has_closed(int listener, const char *place) {
  _Alignas(8) char events[8192];
  struct fanotify_event_metadata event;
  for (ssize_t bytes; (bytes = read(listener, events, sizeof events)) > 0;)
    for (const char *at = events; at < events + bytes; at += event.event_len) {
      memcpy(&event, at, sizeof event);
      if (event.pid != getpid() || event.event_len == event.metadata_len) continue;
      const struct file_handle *directory = (const void *)(at + event.metadata_len + HANDLE_OFFSET);
      if (!strcmp((const char *)directory->f_handle + directory->handle_bytes, strrchr(place, '/') + 1)) return true;
    }
  return false;
}
