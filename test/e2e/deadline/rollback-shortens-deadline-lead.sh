#!/bin/bash
# The store takes 1 MB/s, so a drain of the job's 16 MB takes 16 s. Under `kedge run --deadline 75s` the job saves step 1, which is drained, and crashes. The
# operator has rolled it back to step 1 just before. The relaunch takes its next checkpoint when it is advised to stop.
# Wrong: the rollback, which only writes a manifest, is taken for a drain of some milliseconds. The stop comes too late, and the deadline is overrun.
# Right (run.md: "Kedge stops the job early enough for the last drain"; R6): the stop allows for a drain of 16 s. CONTROL=1 has no rollback.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 21];

int main(void) {
    kedge_t *k;
    kedge_info_t from = {0};
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    for (unsigned advice = 0; from.step && !(advice & KEDGE_STOP_NOW); usleep(50000))
        if (kedge_advise(k, &advice)) return puts(kedge_error(k)), 1;
    if (kedge_checkpoint(k, from.step + 1, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
    if (from.step) return kedge_close(k) < 0;
    unsigned advice;
    while (kedge_wait(k, KEDGE_DURABLE, 0, NULL)) kedge_advise(k, &advice), usleep(50000);
    fclose(fopen("durable", "w"));
    while (access("crash", F_OK)) kedge_advise(k, &advice), usleep(5000);
    return 1;
}
C
build "$T/model.c"
timeout 60 "$K" local up --dir "$T/k" --nodes 2 --racks 2 --store-rate 1MB/s >/dev/null || no_setup "no cluster"
SECONDS=0
timeout -k 5 180 "$K" run --dir "$T/k" --ranks 1 --deadline 75s -- "$T/model" >log 2>&1 & run=$!
within 60 test -e durable || no_setup "$(cat log)"
[ -n "$CONTROL" ] || timeout 60 "$K" local exec --dir "$T/k" -- "$K" rollback --step 1 || no_setup "no rollback"
touch crash
wait $run; status=$?
cat log
left=$(sed -n 's/.*stopping: the deadline is in \([0-9]*\)s, and a drain takes.*/\1/p' log)
[ $status = 75 ] && [ -n "$left" ] && grep -q '(step 2) is durable' log || no_setup "status $status"
# The margins and a step come to 17 s at most, so an estimate of milliseconds gives that much, and a true one gives over 36 s.
! grep -Eq 'a drain takes ([0-9.]+ms|[0-7](\.[0-9]+)?s)' log || [ "$left" -ge 24 ] || wrong "the stop came $left s before the deadline, for a drain of under 8 s that takes over 16; kedge run ended after $SECONDS s of 75"
right "the stop came $left s before the deadline; kedge run ended after $SECONDS s of 75"
