#!/bin/bash
# A job that has saved before runs on one machine, so its checkpoints are saved by their drain, which takes 12 s. In this allocation it takes one, when it is advised to stop.
# Wrong: that becomes durable in time, but `kedge run` has already decided that "it saved no checkpoint, so it needs a longer allocation". That verdict also cancels --requeue.
# Right (run.md: it requeues "unless the allocation saved nothing"): no such verdict. CONTROL=1 drains at full speed.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[3 << 19];

int main(int argc, char **argv) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    if (argc > 1) return kedge_checkpoint(k, 0, KEDGE_REQUIRED) || kedge_close(k);
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    fclose(fopen("running", "w"));
    for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW); usleep(50000))
        if (kedge_advise(k, &advice)) return puts(kedge_error(k)), 1;
    if (kedge_checkpoint(k, 1000, KEDGE_REQUIRED) || kedge_close(k)) return puts(kedge_error(k)), 1;
    return puts("took step 1000"), 0;
}
C
build "$T/model.c"
S=$T/store; new_store
rate=1MB/s; [ -z "$CONTROL" ] || rate=1GB/s
run() { timeout -k 5 240 "$K" run --store "$S" --agent "--dir $T/node --drain-rate $rate" --ranks 1 "$@" >log 2>&1; }
run -- "$T/model" zeros || no_setup "$(cat log)"
run --deadline 80s -- "$T/model"; status=$?
cat log
[ $status = 75 ] && grep -q '(step 1000) is durable' log || no_setup "status $status"
! grep -q 'it saved no checkpoint' log || wrong "step 1000 is durable, but the allocation is said to have saved nothing, and would not be requeued"
right "the allocation is known to have saved"
