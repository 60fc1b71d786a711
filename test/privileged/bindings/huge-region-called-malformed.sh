#!/bin/bash
# A model protects a sparse arena of 17 TiB, which is more than a rank can save.
# Wrong: the call says "a malformed request; use one version of Kedge".
# Right (snapshots.md): it names the limit of 16 TiB. With CONTROL=1 the arena has 17 KiB.
. "$(dirname "$0")/../../lib/lib.sh" local
cat >arena.c <<'END'
#include <kedge.h>
#include <stdio.h>
#include <sys/mman.h>

int main(int argc, char **argv) {
    size_t bytes = (size_t)17 << (argc > 1 && *argv[1] ? 10 : 40);
    void *arena = mmap(NULL, bytes, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "arena", arena, bytes)) return puts(kedge_error(k)), 1;
    printf("the call: %s\n", kedge_checkpoint(k, 1, KEDGE_REQUIRED) ? kedge_error(k) : "succeeded");
    return kedge_close(k);
}
END
build ./arena.c
cluster up --nodes 2 --racks 2
KEDGE_SNAPSHOT=copy on ./model ${CONTROL:+small} >log 2>&1
grep -q 'the call: \(succeeded\|.*16 TiB\)' log && right "$(cat log)"
grep -q 'the call' log || no_setup "$(cat log)"
wrong "$(cat log)"
