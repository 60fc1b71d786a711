#!/bin/bash
# A job has 72 pins, all durable since an earlier allocation. The store answers every operation, each in 100 ms. The job takes one more checkpoint, and finishes.
# The leader reads every kept manifest at the start, and looks at every pin at the end. --node-wait is 8 s, in place of 10 minutes.
# Wrong: `kedge run` fails with "its drain made no progress", though all is durable and the store works. With PINS=200 it gives up before its launch.
# Right (run.md: 0 when finished and durable): status 0. With CONTROL=1 the job has 4 pins.
# Takes about 30 s.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts run slowfs
unset KEDGE_SOCKET; build_rank; export KB=1
pins=${PINS:-72}; control && pins=4
hosts=(--hosts 'a[1-2]' --shell "$K local shell --dir $T/hosts")
run_flags=(--store "$S" "${hosts[@]}")
run -- "$T/rank" $(seq -f p%g "$pins") >first.log 2>&1 || no_setup "the pins were not taken: $(tail -n 3 first.log)"
slow_store 100 1000; mv "$T/store" "$T/back/store"
run_flags=(--store "$S" "${hosts[@]}" --node-wait 8s)
run -- "$T/rank" +1 durable >second.log 2>&1; status=$?
cat second.log
[ $status = 0 ] || wrong "status $status, though the store works and has every pin: $(tail -n 1 second.log)"
right "status 0"
