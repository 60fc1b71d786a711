#!/bin/bash
# A region has pages that were written, only read, never touched, and pushed out, first small ones and then huge ones. It is saved by copy-on-write.
# Right: the check that its pages are still protected skips none of its checkpoints. There is no trigger for CONTROL=1 to leave out.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >"$T/model.c" <<'C'
#define _GNU_SOURCE
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
enum { PART = 16 << 20 };
#define MUST(holds) if (!(holds)) return printf("%s: %s\n", #holds, kedge_error(k)), 42
int main(void) {
  kedge_t *k;
  kedge_status_t status;
  MUST(!kedge_open(&k, NULL) && kedge_restore(k, NULL) >= 0);
  for (int huge = 0; huge < 2; huge++) {
    char *u = mmap(NULL, 4 * PART, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    madvise(u, 4 * PART, huge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    memset(u, 1, 2 * PART), madvise(u, PART, MADV_PAGEOUT);
    MUST(!memchr(u + 2 * PART, 1, PART) && !kedge_protect(k, huge ? "huge" : "small", u, 4 * PART));
    MUST(!kedge_checkpoint(k, 1 + huge, KEDGE_REQUIRED));
    u[PART]++;
    MUST(!kedge_wait(k, KEDGE_SAVED, -1, NULL) && !kedge_status(k, &status) && !strcmp(status.mode, "cow"));
  }
  return kedge_close(k);
}
C
build "$T/model.c"
KEDGE_SNAPSHOT=cow KEDGE_HUGE_PAGES=0 run --ranks 1 --no-retry 42 -- "$T/model" >log 2>&1 || wrong "$(cat log)"
right "both checkpoints were saved"
