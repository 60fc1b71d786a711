#!/bin/bash
# The store takes 600 KB/s. The job's first checkpoint is of zeros, and drains at once. Its second is 24 MB of noise. The leader dies when that drain has written two bundles of six, and
# comes back. Under `kedge run --deadline 240s` the job takes its next checkpoint when it is advised to stop.
# Wrong: the slow drain gets no time, since it began under another leader. When it ends, `kedge run` goes back to the first drain's time. It stops too late, and overruns.
# Right (run.md: "Kedge stops the job early enough for the last drain"): the stop allows for a drain of 40 s. With CONTROL=1 no node dies.
# Takes about 180 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 19];

int main(void) {
    kedge_t *k;
    kedge_info_t from = {0};
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
    if (from.step < 1 && (kedge_checkpoint(k, 1, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_DURABLE, -1, NULL))) return puts(kedge_error(k)), 1;
    srand48(getpid());
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    if (from.step < 2 && kedge_checkpoint(k, 2, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
    for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW); usleep(50000))
        if (kedge_advise(k, &advice)) return puts(kedge_error(k)), 1;
    if (kedge_checkpoint(k, 3, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
    return kedge_close(k) < 0;
}
C
build "$T/model.c"
timeout 110 "$K" local up --dir "$T/k" --nodes 6 --racks 3 --store-rate 600KB/s -- --store-slots 1 >/dev/null || no_setup "no cluster"
within 120 holds status "sum(n['voter'] for n in j['nodes']) >= 3" || no_setup "too few voters"
SECONDS=0
timeout -k 5 360 "$K" run --dir "$T/k" --ranks 6 --deadline 240s -- "$T/model" >log 2>&1 & run=$!
begun() { [ "$(find "$S/checkpoints" -name '*.bundle' 2>/dev/null | wc -l)" -ge 8 ]; } # six are of step 1
within 120 begun || no_setup "$(cat log)"
read -r leader epoch <<<"$(ask status "j['leader'], j['epoch']")"
[ -n "$CONTROL" ] || { "$K" local kill --dir "$T/k" "$leader" && "$K" local start --dir "$T/k" "$leader"; } >/dev/null || no_setup "no fault"
drained() { holds status "j['checkpoints'][-1]['state'] == 'durable' and j['epoch'] == $epoch"; }
{ within 60 drained || within 60 drained; } && ! grep -q stopping log || no_setup "step 2 drained too late: $(cat log)"
wait $run; status=$?
cat log
left=$(sed -n 's/.*stopping: the deadline is in \([0-9ms]*\), and a drain takes.*/\1/p' log)
[ -n "$left" ] || no_setup "status $status"
! grep -Eq 'a drain takes ([0-9.]+ms|[0-9](\.[0-9]+)?s)' log || wrong "the stop came $left before the deadline, for a drain of under 10 s that takes over 40; kedge run ended after $SECONDS s of 240"
right "the stop came $left before the deadline; kedge run ended after $SECONDS s of 240"
