#!/bin/bash
# A job on 32 diskless nodes has 190 pins, so its leader keeps only summaries of the old ones. A purge has taken the spare copy of
# their manifests, which nothing reads. The patrol finds that during the job's last drain, on a store with 30 ms for each operation.
# Wrong: the next status that `kedge run` asks for makes the leader panic, and then its successors. Each takes its copies along.
# Right (promise 2, store.md): the manifests are written again, and the drain ends. With CONTROL=1 nothing is purged.
# Takes about 100 s.
. "$(dirname "$0")/../../lib/lib.sh" slowfs
build_rank; new_store
export KB=4 GOMAXPROCS=2
run() { "$K" run --store "$S" --shell "$K local shell --dir $T/hosts" --hosts 'h[1-32]' --agent '--diskless --heartbeat 2s' "$@"; }
run -- ./rank $(seq -f 'p%g' 190) >first.log 2>&1 || no_setup "$(tail -n 3 first.log)"

op archive --kept "$T/copy" >/dev/null || no_setup "no archive" # in a new store, the patrol begins with the oldest manifests
control || rm $(ls "$T"/copy/checkpoints/*/manifest-*.copy | head -n 60)
slow_store 30 1000; mv "$T/copy" "$T/back/store"
run --agent --drain-rate=4kB/s --agent-log agents.log -- ./rank +1 >log 2>&1 &
job=$!
await grep -q 'rank 0 saved step 191' log
decided() { grep -q '^panic' agents.log || ! kill -0 "$job" 2>/dev/null || ! sleep 0.5; }
within 200 decided || no_setup "the job has not ended: $(tail -n 3 log)"
! grep -m1 -A4 '^panic' agents.log || wrong "the leader has panicked during the last drain: $(grep -m1 '^panic' agents.log)"
wait "$job" || wrong "kedge run has failed: $(tail -n 3 log)"
right "no agent crashed, and the last checkpoint is durable"
