/* Holds a library's writes to the store to the rank's share of its rate. The linker prefers these functions to libc's. */
#undef _FORTIFY_SOURCE
#define _GNU_SOURCE
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "job.h"

/* Metadata passes free. */
enum { FREE_BYTES = 4096 };

static bool in_store(int fd) {
  char link[64], path[PATH_MAX] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, setting("STORE"), strlen(setting("STORE")));
}

ssize_t write(int fd, const void *from, size_t bytes) {
  int64_t began = now_ns();
  ssize_t written = syscall(SYS_write, fd, from, bytes);
  if (written > FREE_BYTES && number("DRAIN_RATE") && in_store(fd)) {
    double share = (double)arrays.bytes / (node_ranks * number("BYTES"));
    sleep_until(began + (int64_t)(1e9 * (double)written / (share * number("DRAIN_RATE"))));
  }
  return written;
}
