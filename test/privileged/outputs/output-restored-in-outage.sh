#!/bin/bash
# A job with an output closes Kedge at step 3, and its store then hangs. It restores, its rank crashes at step 5, and `kedge run` launches it again.
# Wrong: a restore or the launch waits for the store. Right: both go on, since no later allocation has the output. With CONTROL=1 the store has no fault.
# Needs: libfuse3-dev fuse3 pkg-config
. "$(dirname "$0")/../../lib/lib.sh" hosts
faulty_view
build late-protector.c
new_store "$T/view/store"
run_limit=200 run_flags=(--store "$T/view/store" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0" --hosts "h1,h2")
run -- env CONTROL=1 REOPEN=1 "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e at-3 && "$K" drain --wait --store "$T/view/store" >/dev/null || no_setup "$(cat ../log)"
control || touch ../hangs
touch old-goes-on
within 120 test -e at-5 || wrong "the closed output was not restored: $(cat ../log)"
rm at-5
for pid in $(<"$G/h2/cgroup.procs"); do [ "$(readlink "/proc/$pid/exe")" != "$T/model" ] || kill -9 "$pid"; done
within 120 test -e at-5 || wrong "the crashed run's output was not restored: $(cat ../log)"
rm -f ../hangs; touch new-goes-on
wait $job && [ "$(xargs <history)" = "4 5 6 7" ] && right "each step is there once"
wrong "the output has steps $(xargs <history): $(cat ../log)"
