#!/bin/bash
# After a checkpoint by copy-on-write, a model gives an array back to a pool that puts guard pages on free memory (MADV_GUARD_INSTALL, Linux 6.13),
# and takes it out again (MADV_GUARD_REMOVE). The kernel discards the pages and their write protection, and sends the userfaultfd no event.
# Wrong: the checkpoint is saved, and a restore gives zeros for those pages, with no error.
# Right (promise 3; snapshots.md, "skipped ... when a guarded region is freed"): the saved bytes, or a skip. With CONTROL=1 the pool uses MADV_DONTNEED.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#define _GNU_SOURCE
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
enum { BYTES = 256 << 20, PART = 4 << 20, GUARD_INSTALL = 102, GUARD_REMOVE = 103 };
static kedge_t *k;
static int check(int code) { if (code < 0) printf("failed: %s\n", kedge_error(k)), exit(42); return code; }
int main(void) {
  char *u = aligned_alloc(2 << 20, BYTES), *part = u + BYTES / 2;
  if (madvise(u, BYTES, MADV_HUGEPAGE) || madvise(u, PART, GUARD_INSTALL) || madvise(u, PART, GUARD_REMOVE)) return puts("old kernel"), 42;
  memset(u, 1, BYTES);
  check(kedge_open(&k, NULL)), check(kedge_protect(k, "u", u, BYTES)), check(kedge_restore(k, NULL));
  check(kedge_checkpoint(k, 1, KEDGE_REQUIRED)), check(kedge_wait(k, KEDGE_DURABLE, -1, NULL));
  memset(u, 2, BYTES);
  while (check(kedge_checkpoint(k, 2, 0))) usleep(100000);
  if (getenv("CONTROL") && *getenv("CONTROL")) madvise(part, PART, MADV_DONTNEED);
  else madvise(part, PART, GUARD_INSTALL), madvise(part, PART, GUARD_REMOVE);
  kedge_status_t status;
  kedge_status(k, &status);
  printf("mode %s\n", status.mode);
  if (check(kedge_wait(k, KEDGE_SAVED, -1, NULL))) printf("skipped: %s\n", kedge_error(k));
  kedge_info_t from;
  check(kedge_restore(k, &from));
  long bad = 0;
  for (long i = 0; i < BYTES; i++) bad += u[i] != from.step;
  printf("restored step %ld with %ld wrong bytes\n", (long)from.step, bad);
  check(kedge_checkpoint(k, 3, KEDGE_REQUIRED));
  return kedge_close(k);
}
C
build "$T/model.c"
run --ranks 1 --no-retry 42 -- "$T/model" >log 2>&1
cat log
! grep -q '^old kernel' log || right "this kernel has no guard pages"
grep -q '^mode cow' log && grep -q ^restored log || no_setup "no copy-on-write"
grep -q 'with 0 wrong' log || wrong "$(grep ^restored log)"
right "$(grep ^restored log)"
