#!/bin/bash
# A job that has saved before runs on one machine, so its checkpoints are saved by their drain, which takes 34 s. It takes its last checkpoint and finishes, 50 s before its deadline.
# Wrong: `kedge run` gives up with 70, since "its last checkpoint is not saved yet". It then waits for that checkpoint, and says that it is durable, well before the deadline.
# Right (0 if the job has finished and its last checkpoint is durable): it exits with 0. CONTROL=1 has a far deadline.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 21];

int main(int argc, char **argv) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    if (argc > 1) return kedge_checkpoint(k, 0, KEDGE_REQUIRED) || kedge_close(k);
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    if (kedge_checkpoint(k, 1000, KEDGE_REQUIRED) || kedge_close(k)) return puts(kedge_error(k)), 1;
    return puts("took step 1000"), 0;
}
C
build "$T/model.c"
S=$T/store; new_store
deadline=50s; [ -z "$CONTROL" ] || deadline=1h
run() { timeout -k 5 240 "$K" run --store "$S" --agent "--dir $T/node --drain-rate 500KB/s" --ranks 1 "$@" >log 2>&1; }
run -- "$T/model" zeros || no_setup "$(cat log)"
began=$SECONDS
run --deadline $deadline -- "$T/model"; status=$? took=$((SECONDS - began))
cat log
grep -q '(step 1000) is durable' log || no_setup "status $status"
[ $status = 0 ] || { [ $took -lt 50 ] && grep -q 'is not saved yet' log; } || no_setup "status $status after $took s"
[ $status != 70 ] || wrong "status 70 for a job that finished, and whose last checkpoint is durable"
[ $status = 0 ] || no_setup "status $status"
right "status 0"
