#!/bin/bash
# A job runs on one machine, so its checkpoints are saved by their drain. The store has room for only 10 MB of its first, which has 12. The job is stopped for its deadline of 50 s, and --node-wait is 10 s.
# Wrong: each new try at the drain counts as progress, so `kedge run` never ends, and never says that the store is full.
# Right (deadline-drops-first-save.md: "If the store is full, that lasts for --node-wait"): it ends. FORM=finish has the job finish instead, and FORM=later has it save once before. CONTROL=1 has room.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts pair
cat >model.c <<'C'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static long state[3 << 19];

int main(int argc, char **argv) {
    kedge_t *k;
    if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, NULL) < 0) return puts(kedge_error(k)), 1;
    if (*argv[1] == 'z') return kedge_checkpoint(k, 0, KEDGE_REQUIRED) || kedge_close(k);
    for (size_t i = 0; i < sizeof state / sizeof *state; i++) state[i] = (long)((unsigned long)mrand48() << 32 ^ (unsigned)mrand48());
    for (unsigned advice = 0; *argv[1] != 'f' && !(advice & KEDGE_STOP_NOW); usleep(50000))
        if (kedge_advise(k, &advice)) return puts(kedge_error(k)), 1;
    if (kedge_checkpoint(k, 1000, KEDGE_REQUIRED) || kedge_close(k)) return puts(kedge_error(k)), 1;
    return puts("took step 1000"), 0;
}
C
build "$T/model.c"
S=$T/store size=10M; [ -z "$CONTROL" ] || size=100M
{ mkdir "$S" && mount -t tmpfs -o size=$size,mode=700 store "$S"; } || no_setup "no tmpfs"
at_exit 'umount -l "$S"'
new_store
flags=(--store "$S" --agent "--dir $T/node --drain-rate 4MB/s" --ranks 1 --node-wait "${WAIT:-10s}")
[ "$FORM" != later ] || timeout -k 5 110 "$K" run "${flags[@]}" -- "$T/model" zeros >log 2>&1 || no_setup "$(cat log)"
"$K" run "${flags[@]}" --deadline 50s -- "$T/model" "${FORM:-stop}" >log 2>&1 & run=$!
abandon() { ! jobs -rp | grep -qx $run || kill -9 $run; }
within 120 grep -q 'took step 1000' log || { abandon; no_setup "$(cat log)"; }
# It counts the tries by the names of their unfinished files.
SECONDS=0
while jobs -rp | grep -qx $run; do
    find "$S/checkpoints" -name '.kedge-unfinished-*' >>tries 2>/dev/null
    if [ $SECONDS -gt "${LIMIT:-75}" ]; then
        tries=$(sort -u tries | wc -l)
        timeout 10 "$K" status --store "$S" | grep -q 'store is' && full=1
        abandon; cat log
        [ "$tries" -ge 15 ] && [ -n "$full" ] || no_setup "$tries tries"
        wrong "kedge run still runs $SECONDS s after the job's end, after $tries tries at a full store"
    fi
    sleep 0.3
done
wait $run; status=$?
cat log
[ -n "$CONTROL" ] || { [ $status = 75 ] && grep -q 'no space left' log; } || wrong "status $status, or no word of the full store"
right "it ended with $status, $SECONDS s after the job"
