/* Open MPI spins while it waits, which would take every core of the one machine from the other nodes. It is told to yield
 * instead, and the linker prefers these functions to libc's. So a rank sleeps until its next message comes. */
#define _GNU_SOURCE
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>

static _Thread_local int watched = -1, empty_looks;

int epoll_wait(int fd, struct epoll_event *events, int most, int timeout_ms) {
  int count = epoll_pwait(fd, events, most, timeout_ms, NULL);
  watched = fd, empty_looks = count ? 0 : empty_looks + 1;
  return count;
}

/* Open MPI also yields just after the look that has ended its wait. */
int sched_yield(void) {
  enum { FRUITLESS = 8, LONGEST_MS = 10 };
  if (empty_looks >= FRUITLESS) poll(&(struct pollfd){watched, POLLIN, 0}, 1, empty_looks < 4 * FRUITLESS ? 1 : LONGEST_MS);
  return 0;
}
