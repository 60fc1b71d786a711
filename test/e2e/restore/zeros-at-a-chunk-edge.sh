#!/bin/bash
# A large region is not aligned to a page, and has zeros on one side of each 2 MiB boundary. It holds other bytes before the restore, which arrives in stretches.
# Wrong: the restore succeeds, but where two stretches meet within a page, the zeros are not written.
# Right (promise 3): every byte is restored.
. "$(dirname "$0")/../../lib/lib.sh" agents
cat >"$T/edges.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
static char byte(size_t at) { return at >> 21 & 1; }
int main(void) {
    kedge_t *k;
    size_t n = 128 << 20;
    char *s = (char *)aligned_alloc(4096, n + 4096) + 2048;
    memset(s, 7, n);
    int rc = kedge_open(&k, NULL) || kedge_protect(k, "s", s, n) ? -1 : kedge_restore(k, NULL);
    if (rc < 0) return puts(kedge_error(k)), 1;
    for (size_t at = 0; at < n; s[at] = byte(at), at++)
        if (rc == KEDGE_OK && s[at] != byte(at)) return printf("byte %zu is %d, and was saved as %d\n", at, s[at], byte(at)), 1;
    if (rc == KEDGE_OK) puts("restored");
    else if (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return puts(kedge_error(k)), 1;
    return kedge_close(k);
}
C
build "$T/edges.c" rank
agent old r0 A --nodes 1; up 1
play first old || no_setup "$(cat first)"
stop old; GOMAXPROCS=1 agent old r0 A --nodes 1; up 1
play second old && grep -q restored second || wrong "$(cat second)"
right "every byte came back"
