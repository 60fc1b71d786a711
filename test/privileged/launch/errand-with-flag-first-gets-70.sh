#!/bin/bash
# A job is halted. The operator then gives commands under `kedge run`, for the sake of its agents: one with --store before its verb, and two through `sh -ec`.
# Wrong: each succeeds, but `kedge run` exits with 70, and records that it gave up on the job.
# Right: 0, as in release 0.5.0. With CONTROL=1 each command is given alone, with its verb first.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KEDGE_STORE=$S
run --stop-wait 1s -- ../rank 30 touchbusy awaitnever &
await test -e busy; await op halt; wait $!
errand() { run -- "$@" >log 2>&1; statuses+=" $?"; cat log; ! grep -q 'ended with exit status' log || no_setup "$* itself fails"; }
if control; then
  errand kedge verify --store "$S"; errand kedge drain --wait
else
  errand kedge --store "$S" verify; errand sh -ec 'kedge drain --wait; kedge verify'
fi
[ "$statuses" = " 0 0" ] || wrong "the commands succeeded, and the statuses of kedge run were$statuses"
right "each status is 0"
