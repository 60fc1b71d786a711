#!/bin/bash
# A resumed job probes, builds its mesh in silence for 22 s, and restores. Its 12 ranks reach the restore over 6 s. No fault is made.
# It then takes steps of 1 s, follows kedge_advise after each, and builds its mesh again after the 19th. The deadline is 70 s.
# Wrong: `kedge run` saw the restore as a wait, and dropped the 22 s before it too. Its advice comes during the second meshing, and the job is killed with 18 steps unsaved.
# Right (run.md, "Stopping"): the job is advised in time for a last checkpoint. So it is with CONTROL=1, where the first meshing comes after the restore.
. "$(dirname "$0")/../../lib/lib.sh" pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char state[64 << 10];

/* Rank 0's advice is the one that counts, as with kedge_advise_mpi. It names the next step as the last. */
static int last(kedge_t *k, int rank, int step) {
    unsigned advice;
    char name[32];
    if (!rank && !kedge_advise(k, &advice) && advice & KEDGE_STOP_NOW) sprintf(name, "last%d", step + 1), fclose(fopen(name, "w"));
    return sprintf(name, "last%d", step), !access(name, F_OK);
}

int main(int argc, char **argv) {
    kedge_t *k;
    kedge_info_t at = {0};
    int rank = atoi(getenv("KEDGE_RANK")), first = argc == 1, late = !first && *argv[1];
    if (kedge_open(&k, NULL) || kedge_probe(k, &at) < 0) return puts(kedge_error(k)), 1;
    if (!first) sleep(late ? 0 : 22), usleep(rank * 500000);
    if (kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, &at) < 0) return puts(kedge_error(k)), 1;
    if (late) sleep(22);
    for (int i = 1, stop = 0; !stop; i++) {
        sleep(i == 20 ? 22 : 1);
        stop = first || last(k, rank, i);
        if ((stop || i == 1) && kedge_checkpoint(k, at.step + i, KEDGE_REQUIRED)) return puts(kedge_error(k)), 1;
        kedge_wait(k, KEDGE_SAVED, 100, NULL);
    }
    return kedge_close(k) < 0;
}
C
build "$T/model.c"
pair_up || no_setup "no cluster"
go() { timeout -k 5 240 "$K" run --dir "$T/k" --ranks 12 --deadline 70s -- "$T/model" "$@" >log 2>&1; }
go || no_setup "the first run: $(cat log)"
go "$CONTROL"; rc=$?; cat log
[ $rc = 75 ] || no_setup "status $rc"
grep -q 'ending the job' log && wrong "the advice came too late, and the job was killed with no last checkpoint"
right "the job took a last checkpoint"
