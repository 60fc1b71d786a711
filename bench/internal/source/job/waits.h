/* The time that other programs take from a rank's core. It leaves out the hypervisor, interrupts and caches. */
#ifndef WAITS_H
#define WAITS_H

#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* The includer defines require. */
/* The seconds since the last call in which this machine's kernel ran something else on the rank's core. That leaves
 * out what a hypervisor takes, and also interrupts, the cache and the memory's bandwidth. */
static double kept_waiting(void) {
  static int file;
  static double before;
  char text[96] = {0};
  if (!file) file = open("/proc/thread-self/schedstat", O_RDONLY);
  require(pread(file, text, sizeof text - 1, 0) > 0, "cannot read /proc/thread-self/schedstat");
  double total = strtod(strchr(text, ' '), NULL) / 1e9, more = total - before;
  before = total;
  return more;
}

#endif
