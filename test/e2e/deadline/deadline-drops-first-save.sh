#!/bin/bash
# A job runs on one machine, so its checkpoints are saved by their drain, which takes 12 s. It takes its first when it is advised to stop, 16 s or more before its deadline of 80 s,
# and exits with 0.
# Wrong: 4 s later, `kedge run` finds that "the last drain has to start now", and that the job has saved nothing. It ends its agents in the middle of that very drain,
# with time to finish it. The whole allocation's work is lost.
# Right (--deadline: "have the last checkpoint durable by then"): it lets the drain finish, and the next run resumes. CONTROL=1 has a far deadline, and stops the job with `kedge halt`.
# Takes about 80 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[3 << 19];

int main(void) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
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
deadline=80s; [ -z "$CONTROL" ] || deadline=1h
SECONDS=0
timeout -k 5 240 "$K" run --store "$S" --agent "--dir $T/node --drain-rate 1MB/s" --ranks 1 --deadline $deadline -- "$T/model" >log 2>&1 & run=$!
[ -z "$CONTROL" ] || { within 120 test -e running && within 120 op halt; } || no_setup "$(cat log)"
wait $run; status=$? took=$SECONDS
cat log
[ $status = 75 ] && grep -q 'took step 1000' log || no_setup "status $status"
! grep -q 'was skipped' log || no_setup "the save was skipped"
[ "$(steps durable --store-only)" != 1000 ] || right "step 1000 is durable"
op list --store-only || ! grep -q 'is durable' log || no_setup "no list"
[ $took -lt 80 ] || no_setup "the time ran out"
timeout -k 5 110 "$K" run --store "$S" --agent "--dir $T/node" --ranks 1 --max-failures 1 -- "$T/rank" 2>&1 | grep '^rank 0 '
wrong "kedge run ended after $took s of 80, without the checkpoint that it had asked for"
