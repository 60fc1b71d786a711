#!/bin/bash
# A job of blocks goes from 3 nodes to 4, and then to 2, while its store takes almost nothing.
# Right (promise 3): every cell arrives.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET
run_limit=280 run_flags=(--store "$S" --shell "$K local shell --dir $T/hosts" --take-over)
cat >model.c <<'M'
#include <kedge.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static uint64_t cell(uint64_t i, long step) { return i *= 0x9e3779b97f4a7c15, (i ^ i >> 31) * 0x9e3779b97f4a7c15 + step; }
int main(int argc, char **argv) {
  static uint64_t u[120000];
  int64_t all = 120000, own = all / atoi(getenv("KEDGE_SIZE")), first = own * atoi(getenv("KEDGE_RANK")), step = atol(argv[1]);
  kedge_t *k;
  kedge_info_t from;
  if (kedge_open(&k, NULL) || kedge_protect_block(k, "u", u, "u8", 1, &own, KEDGE_ORDER_C, &(kedge_block_t){.global_shape = &all, .offset = &first}) ||
      kedge_restore(k, &from) < 0) return puts(kedge_error(k)), 1;
  for (long i = 0; i < own; u[i] = cell(first + i, step), i++)
    if (from.step < step - 1 || (from.step && u[i] != cell(first + i, from.step))) return puts("wrong cells"), 1;
  if (kedge_checkpoint(k, step, KEDGE_REQUIRED) || kedge_wait(k, KEDGE_SAVED, -1, NULL)) return 1;
  puts("step saved"), fflush(stdout);
  for (unsigned advice = 0; step < 3 && !(advice & KEDGE_STOP_NOW); kedge_advise(k, &advice)) usleep(50000);
  return kedge_close(k);
}
M
build ./model.c job/model
run --hosts 'a[1-3]' --agent --drain-rate=10B/s -- ./model 1 >a.log 2>&1 &
within 120 grep -q 'step saved' a.log || no_setup "$(cat a.log)"
run --hosts 'b[1-4]' --ranks 4 --agent --drain-rate=10B/s -- ./model 2 >b.log 2>&1 &
within 120 grep -q 'step saved' b.log && run --hosts 'c[1-2]' --ranks 2 -- ./model 3 >c.log 2>&1 || wrong "$(cat ./*.log)"
wait
! grep -q 'wrong cells' ./*.log && [ "$(grep -l 'handed over:' ./*.log | wc -l)" = 2 ] || wrong "$(cat ./*.log)"
right "the blocks went from 3 nodes to 4 and 2"
