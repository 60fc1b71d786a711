#!/bin/bash
# One component of a coupled model needs longer for its set-up than the others, by more than --attempt-deadline. All restore after their set-up, as integrate.md says.
# Wrong: the job runs from cold, but every restore fails ("only 2 of 3 ranks have joined"), though the late rank is connected and alive.
# Right (kedge.h): the others wait, and the job resumes. The set-up takes 6 s and the deadline is 3 s. With CONTROL=1 the set-up takes 1 s.
. "$(dirname "$0")/../../lib/lib.sh" run
unset KEDGE_SOCKET; build uneven-set-up.c job/model; run_limit=300
run_flags=(--store "$S" --hosts 'a[1-3]' --shell "$K local shell --dir $T/hosts")
export SETUP=6; run_flags+=(--agent "--attempt-deadline 3s")
control && SETUP=1
run -- ./model >first.log 2>&1 || no_setup "the first run failed: $(tail -n 3 first.log)"
run -- ./model >second.log 2>&1; status=$?
cat second.log
[ $status = 0 ] && [[ $(steps durable) == *2 ]] || wrong "status $status: $(grep -m1 'restore failed' second.log)"
right "the job resumed"
