#!/bin/bash
# A model keeps a counter in a file in /dev/shm, and does not protect it. A node's death would lose it.
# Wrong: the rehearsal's killed node keeps its /dev/shm, so the verdict is EXACT.
# Right: any status but 0. CONTROL=1 keeps the file in TMPDIR.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat >../model.c <<'M'
#include <fcntl.h>
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long x = 1, counter = 0;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
  int scratch = openat(open(argc > 1 ? argv[1] : getenv("TMPDIR"), O_RDONLY), "counter", O_RDWR | O_CREAT | (from.step ? 0 : O_TRUNC), 0600);
  if (pread(scratch, &counter, sizeof counter, 0) < 0) return perror("counter"), 1;
  for (long step = from.step + 1; step <= 8; step++) {
    x = x * 31 + ++counter;
    if (kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0 || pwrite(scratch, &counter, sizeof counter, 0) < 0) return 1;
  }
  return kedge_close(k) < 0;
}
M
build ../model.c job/model
shm=/dev/shm/${T##*/}
at_exit 'rm -rf "$shm"'
job="mkdir -p $shm && exec ./model $shm"
control && job="exec ./model"
timeout -k 10 200 "$K" rehearse -- sh -c "$job" >../log 2>&1; status=$?
cat ../log
case $status in
  0) wrong "$(tail -n 1 ../log)" ;;
  20 | 22 | 70) right "status $status" ;;
esac
no_setup "status $status"
