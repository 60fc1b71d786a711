#!/bin/bash
# A model appends to a history that Kedge does not protect, and forgets to save how often. After a resume it writes one more record, and no others.
# Wrong: `kedge rehearse --checkpoints 10 --compare history` takes the short file for one that is still buffered, and says EXACT.
# Right: any status but 0. CONTROL=1 leaves out --checkpoints.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat >../history.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  long x = 1;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, &from) < 0) return 1;
  long due = from.step + 5, period = from.step ? 0 : 5;
  FILE *history = fopen("history", "a");
  if (ftruncate(fileno(history), from.step / 5 * 16)) return 1;
  for (long step = from.step + 1; step <= 150; step++) {
    x = (x * 31 + step) % 1000003, usleep(2000);
    if (step == due) fprintf(history, "%7ld %7ld\n", step, x), fflush(history), due += period;
    if (step % 10 == 0 && kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0) return 1;
  }
  return kedge_close(k) < 0;
}
M
build ../history.c job/model
timeout -k 10 200 "$K" rehearse $(control || echo --checkpoints 10) --compare history -- ./model >../log 2>&1; status=$?
cat ../log
case $status in
  0) wrong "$(tail -n 1 ../log)" ;;
  20 | 22) right "status $status" ;;
esac
no_setup "status $status"
