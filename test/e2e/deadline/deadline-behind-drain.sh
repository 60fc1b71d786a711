#!/bin/bash
# A job asks after each checkpoint whether it is durable yet, with kedge_wait and a short timeout. That makes the drain in hand one that is never left, so
# the last checkpoint has to wait for it. `kedge run` allows for 1.5 drains, needs up to 2, and misses --deadline. Under Slurm it would be killed with
# its last checkpoint undrained, and before it requeues. (With drains of 2,000 s it can be late by 10 minutes.)
# Right (--deadline: "have the last checkpoint durable by then"). CONTROL=1: the job does not ask, and ends with 25 s to spare.
# Takes about 70 s.
. "$(dirname "$0")/../../lib/lib.sh" local
cat > model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  static uint64_t state[1 << 19];
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect(k, "state", state, sizeof state) || kedge_restore(k, &from) < 0) return 1;
  for (long step = from.step + 1;; step++) {
    unsigned advice = 0;
    usleep(100000), kedge_advise(k, &advice);
    int stop = advice & KEDGE_STOP_NOW;
    if (step % 10 && !stop) continue;
    for (size_t i = 0; i < sizeof state / 8; i++) state[i] = (uint64_t)random() << 42 ^ (uint64_t)random() << 21 ^ random();
    if (kedge_checkpoint(k, step, stop ? KEDGE_REQUIRED : 0) < 0) return 1;
    if (stop) return printf("the last step is %ld\n", step), kedge_close(k) < 0;
    if (!getenv("CONTROL")) kedge_wait(k, KEDGE_DURABLE, 0.3, NULL);
  }
}
M
build ./model.c
cluster up --nodes 3 --racks 3 --store-rate 100kB/s
SECONDS=0
timeout -k 10 240 "$K" run --dir "$T/k" --ranks 1 --deadline 76s -- ./model >log 2>&1; rc=$?
took=$SECONDS; cat log
[ $rc = 75 ] || no_setup
durable=$("$K" local exec --dir "$T/k" -- "$K" list --json | python3 -c "import json,sys; print(max([0] + [c['step'] for c in json.load(sys.stdin) if c['state'] == 'durable']))") || no_setup
grep -qx "the last step is $durable" log || wrong "exit 75 after $took s, but the newest durable step, $durable, is not the job's last"
[ $took -le 77 ] && right "durable after $took s of 76"
wrong "the deadline was 76 s, and the last checkpoint was durable after $took s"
