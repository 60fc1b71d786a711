#!/bin/bash
# A rank in C refines its mesh, from 100 to 6,000 MiB, just before a plain call. Buffers are on small pages, and there is no fault.
# Wrong: the call touches its whole new buffer, for longer than max_stall.
# Right (promise 6): it takes at most 0.5 s more of the thread's own time than a copy of that state. With CONTROL=1 the state was that large before.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KEDGE_SNAPSHOT=copy GOMAXPROCS=4
cat >model.c <<'END'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static long milliseconds(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

char *volatile target;

int main(void) {
  size_t large = 6000ul << 20, small = 100ul << 20;
  char *mesh = calloc(large, 1);
  long copy = 0;
  target = malloc(small);
  for (int round = 0; round < 2; round++) { /* the first maps the pages */
    copy = -milliseconds();
    for (size_t at = 0; at < large; at += small) memcpy(target, mesh + at, small);
    copy += milliseconds();
  }
  kedge_t *k;
  if (kedge_open(&k, NULL) || kedge_protect(k, "mesh", mesh, getenv("CONTROL") ? large : small) || kedge_restore(k, NULL) < 0) return 1;
  if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, 100, NULL) || kedge_protect(k, "mesh", mesh, large)) return 1;
  long began = milliseconds();
  if (kedge_checkpoint(k, 2, 0) < 0) return 1;
  printf("beyond a copy: %ld\n", milliseconds() - began - copy);
  return kedge_close(k) < 0;
}
END
build "$T/model.c" rank
as=(python3 -S -c 'import ctypes, os, sys; PR_SET_THP_DISABLE = 41; ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0); os.execv(sys.argv[1], sys.argv[1:])')
agent n0 r0 A --heartbeat 2s; agent n1 r1 A --heartbeat 2s; up 2
play job n0 || no_setup "$(cat job)"
beyond=$(sed -n 's/.*beyond a copy: //p' job)
((${beyond:?} <= 500)) && right "the call took $beyond ms more than a copy"
wrong "the call took $beyond ms more than a copy"
