#!/bin/bash
# Two --diskless nodes, and no fault. One has 1 GiB. The job saves 64 MiB on each twice, and waits until both checkpoints are durable.
# The rank there then grows slowly, by 16 MiB every 0.1 s, to 800 MiB.
# Wrong: the agent keeps its 256 MiB of copies, though the store has them all, and the kernel kills the rank.
# Right (promise 7: "It gives memory back as the job nears its memory limit"; diskless.md): the rank lives.
# With CONTROL=1 the agents have disks. Needs cgroup v1.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
cat >"$T/job.c" <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>
int main(int argc, char **argv) {
    kedge_t *k; size_t n = 64 << 20; char *s = malloc(n), *volatile more;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (kedge_open(&k, NULL) || kedge_protect(k, "s", s, n) || kedge_restore(k, NULL) < 0) return 1;
    for (int step = 1; step <= 2; step++) {
        for (size_t i = 0; i < n; i += 1 << 20) if (getrandom(s + i, 1 << 20, 0) < 0) return 1;
        if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return puts(kedge_error(k)), 1;
    }
    puts("saved, and durable");
    for (int mib = 64 + 16; mib <= atoi(argv[1]); mib += 16) more = malloc(16 << 20), memset(more, 1, 16 << 20), printf("had %d MiB\n", mib), usleep(100000);
    puts("done");
    return kedge_close(k);
}
C
build $T/job.c grows
limit 1G; flags=(--nodes 2); [ -n "$CONTROL" ] || flags+=(--diskless)
agent n0 r0 A "${flags[@]}"; confine "${pid[n0]}"; agent n1 r1 A "${flags[@]}"; up 2
KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=1 KEDGE_SIZE=2 KEDGE_SOCKET=$T/n1.sock "$T/grows" 0 >"$T/other" 2>&1 &
grow 0 2 800
op list; op status | grep '^Memory'
lived
