#!/bin/bash
# All nodes are in one rack, so a checkpoint is saved only by its drain, which takes 34 s. The job takes step 1, and the stop for its deadline of 62 s comes early in that
# drain. It takes step 2 at once, and exits.
# Wrong: step 2 waits for all of step 1's drain, though the stop allows only one and a half. `kedge run` needs two whole drains, and overruns the deadline.
# Right (CHANGELOG: "A job's last checkpoint does not wait behind an earlier drain"; run.md): step 1 gives way, or the run ends in time. CONTROL=1 has two racks.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 21];

static int save(kedge_t *k, int step) {
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    return kedge_checkpoint(k, step, KEDGE_REQUIRED);
}

int main(int argc, char **argv) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    if (argc > 1) return kedge_checkpoint(k, 0, KEDGE_REQUIRED) || kedge_close(k);
    if (save(k, 1)) return puts(kedge_error(k)), 1;
    for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW); usleep(50000))
        if (kedge_advise(k, &advice)) return puts(kedge_error(k)), 1;
    if (save(k, 2)) return puts(kedge_error(k)), 1;
    return kedge_close(k) < 0;
}
C
build "$T/model.c"
start() { timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks "$([ -n "$CONTROL" ] && echo 2 || echo 1)" --store-rate 500KB/s >/dev/null || no_setup "no cluster"; }
start
timeout 110 "$K" run --dir "$T/k" --ranks 1 -- "$T/model" zeros >log 2>&1 || no_setup "$(cat log)" # the job has saved before
"$K" local down --dir "$T/k" >/dev/null; start
began=$SECONDS
timeout -k 5 240 "$K" run --dir "$T/k" --ranks 1 --deadline 62s -- "$T/model" >log 2>&1; status=$?; took=$((SECONDS - began))
cat log
"$K" local exec --dir "$T/k" -- "$K" list | tee list
[ $status = 75 ] && grep -q 'stopping: the deadline is in \([3-5][0-9]s\|1m\)' log || no_setup "status $status"
grep -q ' 2  *durable' list || no_setup "the job was ended before it took step 2"
# Two drains cannot fit at the store's rate, whatever the machine.
! grep -q ' 1  *durable' list || wrong "both checkpoints were drained, and kedge run ended after $took s of 62"
right "it ended after $took s of 62"
