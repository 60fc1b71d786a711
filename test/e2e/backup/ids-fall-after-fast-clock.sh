#!/bin/bash
# A store is backed up. One allocation then has a clock that is years ahead of the store's. The backup is put back as the manual says, and the job runs on other nodes.
# Right (promise 5): IDs only increase, so that allocation is refused, and says why. With CONTROL=1 its clock is an hour slow, and it runs.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
cc -O2 -shared -fPIC -o shifted.so "$HERE/../deadline/shifted-clock.c" -ldl || no_setup "cannot build"
python3 -S -c "open('$T/clock', 'wb').write(($(control && echo -3600 || echo 100000000)).to_bytes(8, 'little', signed=True))"
job() { rm -rf "$T/disk"; run --ranks 1 --agent '--restore-wait 2s' -- ./rank "$1" >log 2>&1 && sed -n "s/^rank 0 saved step .* id //p" log; }
job p10 && cp -a "$S" ../backup || no_setup "$(cat log)"
if ! before=$(LD_PRELOAD=$PWD/shifted.so CLOCK_SHIFT=$T/clock job p30); then
  ! control && grep -q "clock is .* ahead" log || wrong "the job fails: $(cat log)"
  before=$(job p30) || wrong "with a right clock, the job fails too: $(cat log)"
fi
rm -r "$S"; cp -a ../backup "$S"; op recover || no_setup "recover fails"
after=$(job p20) || wrong "the job fails on the backup: $(cat log)"
((after > before)) || wrong "checkpoint $after came after $before"
right "$after came after $before"
