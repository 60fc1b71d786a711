/* Names the limits that a queue sets on a process. The kernel's errors do not. */
#ifndef KEDGE_ULIMITS_H
#define KEDGE_ULIMITS_H

#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/resource.h>

enum { CAUSE_BYTES = 384 };

static inline const char *kdg_explain(int cause, char text[CAUSE_BYTES]) {
  static const struct limit {
    int causes, resource;
    const char *name, *flag, *unit;
  } limits[] = {
      {ENOMEM, RLIMIT_AS, "address space", "-v", " bytes"},
      {ENOMEM, RLIMIT_DATA, "data", "-d", " bytes"},
      {EFBIG, RLIMIT_FSIZE, "file size", "-f", " bytes"},
      {EMFILE, RLIMIT_NOFILE, "open files", "-n", ""},
      {EAGAIN, RLIMIT_NPROC, "processes", "-u", ""},
      {EAGAIN, RLIMIT_MEMLOCK, "locked memory", "-l", " bytes"}, /* after mlockall */
      {EAGAIN, RLIMIT_AS, "address space", "-v", " bytes"},      /* for a thread's stack */
      {EAGAIN, RLIMIT_DATA, "data", "-d", " bytes"},
  };
  snprintf(text, CAUSE_BYTES, "%s", strerror(cause));
  for (const struct limit *l = limits; l < limits + sizeof limits / sizeof *l; l++) {
    struct rlimit set;
    size_t at = strlen(text);
    if (l->causes != cause || getrlimit(l->resource, &set) || set.rlim_cur == RLIM_INFINITY) continue;
    snprintf(text + at, CAUSE_BYTES - at, "; the limit on %s (`ulimit %s`) is %llu%s", l->name, l->flag, (unsigned long long)set.rlim_cur, l->unit);
  }
  return text;
}

/* strerror, with each limit of this process that may be the cause. */
#define kdg_strerror(cause) kdg_explain(cause, (char[CAUSE_BYTES]){0})

#endif
