#!/bin/bash
# shellcheck disable=SC2034,SC2154
# Two --diskless nodes have a durable pin, and one byte of its file in the store rots. The ranks on both then grow until they near their memory limit.
# Wrong: each agent drops its copies of the pin with no look and no read-back, so the pin is lost.
# Right (promises 2 and 7): lack of room never costs a pin. It is read back and written again before its copies go.
# With CONTROL=1 the ranks do not grow. Needs cgroup v1.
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
    for (size_t i = 0; i < n; i += 1 << 20) if (getrandom(s + i, 1 << 20, 0) < 0) return 1;
    int rc = kedge_checkpoint(k, 1, KEDGE_PIN);
    if ((rc && rc != KEDGE_UNRECORDED) || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return puts(kedge_error(k)), 1;
    puts("durable");
    while (access("go", F_OK)) usleep(5000);
    for (int mib = 64 + 16; mib <= atoi(argv[1]); mib += 16) more = malloc(16 << 20), memset(more, 1, 16 << 20), usleep(100000);
    return kedge_close(k);
}
C
build "$T/job.c"
limit 2G; size=896; ! control || size=0
first_at_exit 'crash; stop n0 n1; within 10 rmdir "$memory"/n0; within 10 rmdir "$memory"/n1'
for n in 0 1; do
  mkdir "$memory/n$n" && echo 1G >"$memory/n$n/memory.limit_in_bytes" || no_setup "no cgroup"
  agent n$n r$n A --nodes 2 --diskless; echo "${pid[n$n]}" >"$memory/n$n/cgroup.procs"
done
up 2
for n in 0 1; do
  (echo $BASHPID >"$memory/n$n/cgroup.procs"; KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=$n KEDGE_SIZE=2 KEDGE_SOCKET=$T/n$n.sock exec ./model $size) >>first 2>&1 &
  job+=($!)
done
await grep -q durable first
id=$(id_of 1)
flip "$S"/checkpoints/"$id"-*/00/*.bundle 1000000
touch go; ended || no_setup "a rank failed: $(cat first)"
grep -h "gave the job" n0.log n1.log
op verify; op list
within 10 holds list "any(c['id'] == $id and c['state'] == 'durable' for c in j)" || wrong "the pin is lost: both good copies were dropped for memory, with no read-back"
right "the pin is whole again"
