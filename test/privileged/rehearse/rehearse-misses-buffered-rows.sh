#!/bin/bash
# A model appends a row to a log at each step, and flushes the log after each checkpoint call. Nobody has named the log to Kedge.
# Wrong: the rehearsal kills the job on its way into a call, so the rows since the last checkpoint die in the buffer, and it says EXACT.
# A real crash between a call and its save, or after the buffer has spilled, leaves those rows in the log twice.
# Right: any status but 0. CONTROL=1 flushes before the call.
. "$(dirname "$0")/../../lib/lib.sh" local
mkdir job; cd job
cat >../model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
  long x = 1;
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "x", &x, sizeof x) || kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
  FILE *log = fopen("rows", "a");
  for (long step = from.step + 1; step <= 120; step++) {
    if (step == 35 && !access("hold", F_OK) && kedge_wait(k, KEDGE_SAVED, -1, NULL)) return 1;
    while (step == 35 && !access("hold", F_OK) || step == 45 && !access("hold-later", F_OK)) usleep(20000);
    x = (x * 31 + step) % 1000003, usleep(2000);
    fprintf(log, "%ld %ld\n", step, x);
    if (step % 10) continue;
    if (argc > 1) fflush(log);
    if (kedge_checkpoint(k, step, step == 40 ? 0 : KEDGE_REQUIRED) < 0) return puts(kedge_error(k)), 1;
    fflush(log);
  }
  return kedge_close(k) < 0;
}
M
build ../model.c job/model
timeout -k 10 200 "$K" rehearse --compare rows -- ./model $(control && echo early) >"$T/rehearsal" 2>&1; status=$?
cat "$T/rehearsal"
[[ $status != 2[02] ]] || right "status $status"
[ $status = 0 ] || no_setup "status $status"

# The real job's node dies while the checkpoint of step 40 is on its way.
cluster up --nodes 3 --racks 3
touch hold hold-later
timeout -k 10 100 "$K" run --dir "$T/k" --spares 2 --ranks 1 -- ./model >"$T/log" 2>&1 & job=$!
await holds list "30 in [c['step'] for c in j]"
agent=$(ls "$T/k/run/pids/node0/server" | grep -o '^[0-9]*') && kill -STOP $agent || no_setup "no agent"
rm hold
await grep -q '^40 ' rows
cluster kill --wipe node0
rm hold-later
wait $job || no_setup "$(cat "$T/log")"
[ "$(wc -l <rows)" != 120 ] || no_setup "the real job has the right rows"
wrong "the rehearsal said EXACT, but after a node's death the job ended with 0 and $(wc -l <rows) rows for 120 steps"
