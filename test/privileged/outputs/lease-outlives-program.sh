#!/bin/bash
# A program on two hosts protects an output, finishes and calls kedge_close. Its main thread then ends with pthread_exit.
# Wrong: the lease's thread is left, so the process never ends, and neither does the job. That thread blocks SIGTERM too.
# Right: the job exits with 0, as with release 0.3.0. With CONTROL=1 the program protects no output.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build main-thread-exits.c
{ run -- env CONTROL="${CONTROL:-}" "$T/model" >../log 2>&1 </dev/null; echo $? > ../rc; } &
within 120 test -e closed-0 -a -e closed-1 || no_setup "$(cat ../log)"
ranks() { local pid; for pid in $(cat $G/h?/cgroup.procs); do [ "$(cat /proc/$pid/comm 2>/dev/null)" != model ] || echo $pid; done; }
none_left() { [ -z "$(ranks)" ]; }
if ! within 120 none_left; then
  left=$(for pid in $(ranks); do cat /proc/$pid/task/*/comm; done | xargs); cat ../log
  wrong "long after its last thread returned, a rank is still there with the threads: $left"
fi
within 120 test -s ../rc || no_setup "$(cat ../log)"
[ "$(cat ../rc)" = 0 ] && right "the job ended"
wrong "status $(cat ../rc): $(cat ../log)"
