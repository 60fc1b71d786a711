#!/bin/bash
# A one-node job makes a KEDGE_PIN call, which it decides on by its clock, just as its agent hangs and dies. It is never saved. The job is
# relaunched on a spare and finishes. kedge run exits with 0, no pin exists, and nothing remembers that one was missed.
# Right (promise 13): the call does not succeed, the exit status is 11, or the pin exists.
# CONTROL=1: the agent hangs for the same call, but then goes on.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1; first_at_exit 'touch stalled; kill -CONT $agent'
cluster up --nodes 3 --racks 3 --spares 1
cat > model.sh <<'M'
if [ "$KEDGE_LAUNCH" = 1 ]; then exec ./rank 1 saved touchready awaitstalled touchcalling p2 touchcalled sleep6 r3 saved; else exec ./rank r3 saved; fi
M
timeout -k 10 110 "$K" run --dir "$T/k" --ranks 1 --spares 1 -- sh model.sh >log 2>&1 & job=$!
within 120 eval '[ -e ready ]' || no_setup "$(tail -1 log)"
node=$(sed -n 's/.*launch 1: 1 ranks* on //p' log); agent=$(ls k/run/pids/$node/server/ | grep -o '^[0-9]*')
kill -STOP $agent; touch stalled; within 120 test -e calling || no_setup "the pin call was not made"
control || within 3 test -e called
if [ -n "$CONTROL" ]; then kill -CONT $agent; else kill -9 $agent; fi
wait $job; rc=$?; cut -c1-250 log
pins=$(on kedge list --json | /usr/bin/python3 -c "import json, sys; print(sum(c['pinned'] for c in json.load(sys.stdin)))")
! control && [ ! -e called ] && right "the call did not succeed"
[ "$rc $pins" = "11 0" -o "$rc $pins" = "0 1" ] && right "exit $rc, with $pins pins"
wrong "the pin of step 2 was never saved, kedge run exited with $rc, $pins pins exist, and status speaks of pins $(on kedge status | grep -ci pin) times"
