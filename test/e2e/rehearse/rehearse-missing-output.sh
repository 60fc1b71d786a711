#!/bin/bash
# A model forgets to protect one thing: the step at which its next history record is due. After a resume it
# never writes history again. `kedge rehearse --checkpoints 10 --compare history.txt` says EXACT, and counts history.txt as equal,
# though the resumed run's has half the records. Both runs were stopped at the same checkpoint.
# Right: 20, or 22; not 0. CONTROL=1 leaves out --checkpoints, and Kedge then gives 20.
. "$(dirname "$0")/../../lib/lib.sh"
mkdir job; cd job
cat > ../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <unistd.h>

static char path[4096];
int main(void) {
  long x = 1, due = 5; /* due is not protected */
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_output_path(k, "history.txt", path, sizeof path) || kedge_restore(k, &from) < 0)
    return fprintf(stderr, "%s\n", kedge_error(k)), 1;
  FILE *history = fopen(path, "a");
  for (long step = from.step + 1; step <= 150; step++) {
    x = (x * 31 + step) % 1000003, usleep(2000);
    if (step == due) fprintf(history, "%ld %ld\n", step, x), fflush(history), due += 5;
    if (step % 10 == 0 && kedge_checkpoint(k, step, KEDGE_REQUIRED) < 0) return 1;
  }
  return kedge_close(k) < 0;
}
M
cc -o model ../model.c -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || no_setup
timeout -k 10 240 "$K" rehearse $([ -z "$CONTROL" ] && echo --checkpoints 10) --compare history.txt -- ./model >../log 2>&1; rc=$?
cat ../log
[ $rc = 22 ] && [ -n "$CONTROL" ] && wrong "no verdict on a restart that can be judged"
case $rc in
0) wrong "$(tail -1 ../log)";;
20|22) right "status $rc";;
esac
no_setup
