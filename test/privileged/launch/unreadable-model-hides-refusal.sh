#!/bin/bash
# A site's model may be run but not read (mode 711). A script with no `set -e` runs it as a spin-up, and then under another job's name, so the agent refuses it, and ends with an echo.
# Wrong: the agent cannot read the model's environment, and forgets the refusal. `kedge run` says that the job finished, and exits with 0.
# Right (launching.md): 70. With CONTROL=1 the model has mode 755.
. "$(dirname "$0")/../../lib/lib.sh"
. "$HERE/../access/users.sh"
cat >../model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
  kedge_t *k;
  long step = 0;
  if (kedge_open(&k, &(kedge_options_t){.job = argv[1]}) || kedge_protect(k, "step", &step, sizeof step)) return printf("open fails: %s\n", kedge_error(k)), 1;
  return kedge_restore(k, NULL) < 0 || kedge_checkpoint(k, step = atol(argv[2]), KEDGE_REQUIRED) || kedge_close(k);
}
C
build "$T/model.c"
control || chmod 711 ../model
echo '../model spinup 10; kedge drain --wait; KEDGE_RUN=second ../model ocean 30; echo "the script ends"' >../script.sh
run --ranks 1 -- sh ../script.sh; status=$?
cat "$T/log"
grep -q 'open fails' "$T/log" || no_setup "the model was not refused"
[ $status != 0 ] || wrong "status 0 at step 10 of 30, though Kedge itself refused the model"
right "status $status"
