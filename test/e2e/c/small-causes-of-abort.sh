#!/bin/bash
# Two ways in which a checkpoint call kills the program, where it should give an error (promise 10):
# - a region, such as an arena, has an inaccessible guard page inside it. Only its first byte is tested, so the copy dies of SIGSEGV.
# - the rank has a file size limit (ulimit -f) under 8 MiB. The library sizes its table with ftruncate, and dies of SIGXFSZ.
# CONTROL=1 has neither.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
cat >prog.c <<'END'
#include <kedge.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
int main(int argc, char **argv) {
  kedge_t *k;
  char *arena = mmap(NULL, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (!strcmp(argv[1], "guard-page")) mprotect(arena + (1 << 19), 4096, PROT_NONE);
  if (!strcmp(argv[1], "file-limit")) setrlimit(RLIMIT_FSIZE, &(struct rlimit){4 << 20, 4 << 20});
  if (kedge_open(&k, NULL)) return 2;
  kedge_protect(k, "arena", arena, 1 << 20);
  printf("the call gave %d\n", kedge_checkpoint(k, 1, KEDGE_REPLACE));
  kedge_close(k);
}
END
build ./prog.c prog
ulimit -c 0; seen=
for how in guard-page file-limit; do
  [ "$CONTROL" = 1 ] && how=none
  { timeout -s KILL 110 "$K" local exec --dir "$T/k" -- ./prog $how >log 2>&1; rc=$?; } 2>/dev/null
  [ $rc = 2 ] && no_setup
  grep -q 'the call gave' log || seen="$seen $how (SIG$(kill -l $((rc - 128))))"
done
[ -z "$seen" ] && right "each call returned"
wrong "kedge_checkpoint killed the program:$seen"
