#!/bin/bash
# A job's first save is on its way to a slow store when the job is stopped. The agent is paused for a few seconds just as the job ends.
# Wrong: `kedge run` takes the missed status for "no save is open", ends its agent, and exits with 75. The store has no checkpoint.
# Right: the checkpoint is durable when it exits with 75.
# CONTROL=1: the agent is not paused.
. "$(dirname "$0")/../../lib/lib.sh"
build steps.c
agent_below() { local p; for p in $(pgrep -P "$1"); do if grep -qzx agent "/proc/$p/cmdline"; then echo "$p"; else agent_below "$p"; fi; done; }
# stop_job SECONDS: one job, whose agent stays paused for so long after its end.
stop_job() {
  mkdir "$1"; cd "$1" || exit; S=$PWD/store; new_store
  KEDGE_SOCKET=$PWD/sock STATE_MB=15 "$K" run --store "$S" --agent "--dir $PWD/disk --drain-rate 1MB/s" --stop-wait 1s -- ../model noise 1 touchcalled awaitnever >log 2>&1 & run=$!
  within 100 test -e called && within 60 holds status "j['drain']['id']" && agent=$(agent_below $run) && kill -TERM $run && within 60 grep -q stopping log || return
  control || kill -STOP "$agent"
  within 30 grep -q 'ending the job' log
  control || { sleep "$1"; kill -CONT "$agent"; }
  wait $run; echo "$? $(steps durable)" >result
}
for pause in 8 9 10 11 12; do (stop_job $pause) & all+=($!); done
wait "${all[@]}"
grep . ./*/result || no_setup "$(cat ./*/log)"
bad=$(grep -lx '75 ' ./*/result | head -n 1)
[ -z "$bad" ] || { cat "${bad%/*}/log"; wrong "status 75, and the store has no checkpoint: $(tail -n 1 "${bad%/*}/log")"; }
right "each first save is durable"
