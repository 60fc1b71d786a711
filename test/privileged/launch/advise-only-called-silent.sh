#!/bin/bash
# A model calls kedge_advise at every step, and takes a checkpoint only after 25 s. It has --hang-after 10s.
# Wrong: it is relaunched, since "no rank has called Kedge".
# Right: it finishes in one launch. With CONTROL=1 it takes a checkpoint every second.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >model.c <<'C'
#include <kedge.h>
#include <unistd.h>
int main(int argc, char **argv) {
  kedge_t *k;
  long step = 0;
  if (kedge_open(&k, NULL) || kedge_protect(k, "step", &step, sizeof step) || kedge_restore(k, NULL) < 0) return 1;
  while (step++ < 250)
    if (usleep(100000) || kedge_advise(k, &(unsigned){0}) < 0 || (argc > 1 && step % 10 == 0 && kedge_checkpoint(k, step, KEDGE_REQUIRED))) return 1;
  return kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_close(k);
}
C
build "$PWD/model.c"
run --hang-after 10s --max-failures 1 -- ../model ${CONTROL:+often}; status=$?
[ $status = 0 ] || wrong "status $status"
right "status 0"
