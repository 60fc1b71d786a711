#!/bin/bash
# Two racks. The store has no room for the job's last checkpoint, which the nodes have saved. The job finishes, and its deadline passes.
# Wrong: `kedge run` waits for room, or exits with 0, or the checkpoint is gone when the store has room again.
# Right (run.md, "Stopping"): it exits with 75, and new agents on the same nodes drain that checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>

static long state[3 << 19];

int main(void) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    if (kedge_checkpoint(k, 1000, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL)) return puts(kedge_error(k)), 1;
    return puts("saved"), kedge_close(k) < 0;
}
C
build "$T/model.c"
start() { timeout 110 "$K" local up --dir "$T/k" --nodes 2 --racks 2 >/dev/null || no_setup "no cluster"; }
start; "$K" local down --dir "$T/k" >/dev/null
{ mv "$S" made && mkdir "$S" && mount -t tmpfs -o size=10M,mode=700 store "$S"; } || no_setup "no tmpfs"
at_exit 'umount -l "$S"'
cp -a made/. "$S" || no_setup "no store"
start
timeout -s KILL 240 "$K" run --dir "$T/k" --ranks 1 --deadline 20s --clean -- "$T/model" >log 2>&1; status=$?
cat log
grep -q '^saved' log || no_setup "nothing was saved"
[ $status = 75 ] || wrong "status $status"
"$K" local down --dir "$T/k" >/dev/null
mount -o remount,size=100M "$S" || no_setup "no room"
start
timeout 240 "$K" run --dir "$T/k" --ranks 1 -- true 2>&1 | tee log
grep -q '(step 1000) is durable' log || wrong "the checkpoint is gone"
right "it ended with 75, and the next run drained the checkpoint"
