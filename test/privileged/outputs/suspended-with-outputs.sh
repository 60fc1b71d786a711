#!/bin/bash
# Every host of a job with a protected output stands still for longer than the lease, and so does `kedge run`, as in a suspension.
# Right: the job goes on in its first launch, and has each step once. CONTROL=1 leaves out the suspension.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build paused-appender.c
mkdir $G/h5
{ echo $BASHPID > $G/h5/cgroup.procs; run -- "$T/model" 12 go-on; } >../log 2>&1 </dev/null & job=$!
within 120 grep -qsx 12 history || no_setup "$(cat ../log)"
[ -n "$CONTROL" ] || { echo FROZEN > $G/freezer.state; sleep 8; echo THAWED > $G/freezer.state; }
touch go-on
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && wrong "the job never went on"
grep -q 'launch 2' ../log && wrong "the job was launched again"
[ "$rc $(xargs < history)" = "0 $(seq 20 | xargs)" ] && right "the job went on"
wrong "status $rc, and the output has steps $(xargs < history)"
