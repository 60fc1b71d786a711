#!/bin/bash
# The store takes a bundle's bytes at once and needs 28 s to sync them. Under `kedge run --deadline 54s` the job saves step 1, and takes its next checkpoint when it is advised to stop.
# Wrong: the drain's bytes came in one advance, so `kedge run` counts none of its time until it has ended. By then the last drain no longer fits, and the deadline is overrun.
# Right (run.md: "Kedge stops the job early enough for the last drain"; CHANGELOG: a stall "counts once"): it stops while the first drain is under way, and ends in time.
# With CONTROL=1 the sync takes 10 s.
# Needs: libfuse3-dev fuse3 pkg-config
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[1 << 18];

int main(void) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    if (kedge_checkpoint(k, 1, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
    for (unsigned advice = 0; !(advice & KEDGE_STOP_NOW); usleep(50000))
        if (kedge_advise(k, &advice)) return puts(kedge_error(k)), 1;
    return kedge_checkpoint(k, 2, KEDGE_REQUIRED) || kedge_close(k) < 0;
}
C
build "$T/model.c"
build cachingfs.c cachingfs
takes=28; [ -z "$CONTROL" ] || takes=10
mkdir -p backing mount k; export HOME=$T
./cachingfs backing mount $takes 2>/dev/null &
at_exit 'umount -l "$T/mount"'
within 120 mountpoint -q mount && mkdir -m 700 mount/store && ln -s "$T/mount/store" "$S" || no_setup "no FUSE"
pair_up || no_setup "no cluster"
SECONDS=0
timeout -k 5 240 "$K" run --dir "$T/k" --ranks 1 --deadline 54s -- "$T/model" >log 2>&1; status=$?
cat log
left=$(sed -n 's/.*stopping: the deadline is in \([0-9]*\)s.*/\1/p' log)
[ $status = 75 ] && [ -n "$left" ] || no_setup "status $status"
[ "$left" -lt $takes ] || right "the stop came $left s before the deadline; kedge run ended after $SECONDS s of 54"
op events | grep '"durable"' | grep -q '"step":1,' || no_setup "the stop was late, though the first drain had not ended"
wrong "the stop came $left s before the deadline, for a drain of $takes s; kedge run ended after $SECONDS s of 54"
