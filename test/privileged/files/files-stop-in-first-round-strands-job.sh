#!/bin/bash
# A script saves between runs. The job is stopped by a signal in its first round, as at a preemption, when the model has only added a file.
# Wrong: the status is 75, but the same command then fails in every launch, since the restore will not move another run's files aside.
# Right ("what a failed launch has added is moved beside it"): after status 75 the same command finishes the job.
# CONTROL=1 stops it before the model has added the file.
. "$(dirname "$0")/../../lib/lib.sh" run
mkdir restart
cat >../loop.sh <<'M'
at=$(kedge files restore --delete restart)
if [ ! -e ../begun ]; then
  [ -n "$CONTROL" ] || echo half >restart/state
  touch ../begun; exec sleep 100
fi
echo whole >restart/state
kedge files save --after "$at" restart
M
job() { exec "$K" run "${run_flags[@]}" --max-failures 2 --stop-wait 2s -- bash -e ../loop.sh; }
job & first=$!
await test -e ../begun
kill -TERM $first; wait $first; status=$?
[ $status = 75 ] || right "the stop gave $status, which promises no resumption"
(job) 2>&1 | tee ../log
[ "$(steps durable)" = 1 ] && right "the same command finished the job"
wrong "after status 75, the same command fails: $(grep -m1 -o 'has changed since it first started' ../log)"
