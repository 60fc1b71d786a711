#!/bin/bash
# Two --diskless nodes, and no fault. One has 1 GiB. Its rank maps a forcing file of 256 MiB and locks it, as mlockall does too.
# The job saves 64 MiB twice, and both are durable. The rank then grows slowly, to 800 MiB in all.
# Wrong: the agent takes the locked pages for free memory, keeps its copies, and the kernel kills the rank.
# Right (promise 7, "it gives memory back as the job nears its limit"): the rank lives. With CONTROL=1 the same 256 MiB are anonymous. Needs cgroup v1.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts confined
cat >"$T/job.c" <<'C'
#include <fcntl.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <unistd.h>
enum { STATE = 64 << 20, FORCING = 256 << 20 };
int main(int argc, char **argv) {
  kedge_t *k;
  char *state = malloc(STATE), *volatile more;
  int most = atoi(argv[1]), control = getenv("CONTROL") && *getenv("CONTROL");
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (most && mlock(control ? malloc(FORCING) : mmap(NULL, FORCING, PROT_READ, MAP_SHARED, open("forcing", O_RDONLY), 0), FORCING)) return perror("mlock"), 1;
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, STATE) || kedge_restore(k, NULL) < 0) return 1;
  for (int step = 1; step <= 2; step++) {
    for (size_t i = 0; i < STATE; i += 1 << 20)
      if (getrandom(state + i, 1 << 20, 0) < 0) return 1;
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, 60, NULL)) return puts(kedge_error(k)), 1;
  }
  puts("saved, and durable");
  for (int mib = 64 + 256 + 16; mib <= most; mib += 16) more = malloc(16 << 20), memset(more, 1, 16 << 20), printf("had %d MiB\n", mib), usleep(100000);
  puts("done");
  return kedge_close(k);
}
C
build "$T/job.c" grows
truncate -s 256M forcing
limit 1G
agent n0 r0 A --nodes 2 --diskless; confine "${pid[n0]}"; agent n1 r1 A --nodes 2 --diskless; up 2
KEDGE_STORE=$S KEDGE_RUN=first KEDGE_RANK=1 KEDGE_SIZE=2 KEDGE_SOCKET=$T/n1.sock "$T/grows" 0 >"$T/other" 2>&1 &
grow 0 2 800
grep -q saved job || no_setup "the save: $(cat job)"
grep -q 'done' job && grep -q '^oom_kill 0' "$memory/memory.oom_control" || wrong "the kernel killed a process for memory, after the rank $(tail -n 1 job)"
right "the agent gave its memory back"
