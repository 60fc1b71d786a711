#!/bin/bash
# As held-restore-taken-for-hang, with 4 ranks on two nodes and no --hang-after. The store stays away for 45 s after the crash.
# Once the store is back and the job has resumed, rank 0 dies behind a wrapper that does not exit, and the others go silent, as in MPI. One shares its node, so the death is not forgotten.
# Wrong: `kedge run` has learned the wait for the store as the job's longest step. It now leaves the dead job for twice that long.
# Right (run.md: "A rank crashes ... The job is relaunched"): it is relaunched within a minute, as with CONTROL=1, where the store is back before the crash.
# Takes about 60 s.
. "$(dirname "$0")/../../lib/lib.sh" pair
export KB=512; unset NOWAIT RETRY
cat >dies.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char state[512 << 10];

int main(int argc, char **argv) {
    kedge_t *k;
    unsigned advice;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    for (int after = 0; after < 40; usleep(100000)) {
        kedge_wait(k, KEDGE_DURABLE, 0, NULL), kedge_advise(k, &advice);
        after += !access(argv[1], F_OK);
    }
    if (atoi(getenv("KEDGE_RANK"))) pause();
    _exit(1);
}
C
build "$T/dies.c" dies
cat >model.sh <<'M'
idle=$(yes "poll sleep0.5" | head -400)
case $KEDGE_LAUNCH in
1) exec $T/rank 5 durable 10 durable touch$T/ten await$T/go 20 touch$T/twenty $idle ;;
2) $T/rank touch$T/restored$KEDGE_RANK await$T/down c11 $idle & until [ -e $T/crash ]; do sleep 0.1; done; kill -9 $!; exit 1 ;;
3) $T/dies $T/back; exec sleep 500 ;;
*) exec $T/rank 12 ;;
esac
M
export T
lo() { "$K" local "$1" --dir "$T/k" "${@:2}" >/dev/null || no_setup "local $*"; }
lo up --nodes 8 --racks 8 -- --restore-wait 2s
"$K" run --dir "$T/k" --ranks 4 --spares 6 --stop-wait 1s -- sh "$T/model.sh" >log 2>&1 & run=$!
within 120 test -e ten || no_setup "step 10: $(cat log)"
partner=$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'node0'][0]")
lo kill store; touch go; within 120 test -e twenty || no_setup "step 20: $(cat log)"
lo kill node0 "$partner"; lo start store
all_restored() { [ "$(find . -maxdepth 1 -name 'restored*' | wc -l)" = 4 ]; }
within 120 all_restored && grep -q 'restored step 10' log || no_setup "no fall back: $(cat log)"
lo kill store; touch down
recorded() { [ "$(find k/node*/*/records -newer down -name '[0-9]*' | wc -l)" -ge 2 ]; }
within 120 recorded || no_setup "step 11 was not committed: $(cat log)"
[ -z "$CONTROL" ] || lo start store
touch crash
within 120 grep -q 'launch 3' log || no_setup "no third launch: $(cat log)"
[ -n "$CONTROL" ] || sleep 45
[ -n "$CONTROL" ] || lo start store
touch back
deaths() { [ "$(ask status "sum(n.get('died', 0) for n in j['nodes'])")" = "$1" ]; }
relaunched() { grep -q 'launch 4' log; }
noticed() { relaunched || deaths 1; }
within 120 noticed || no_setup "no death: $(cat log)"
SECONDS=0; within 60 relaunched; cat log
relaunched && right "the dead job was relaunched after $SECONDS s"
deaths 1 || no_setup "the death is no longer counted"
wrong "the dead job still runs after $SECONDS s"
