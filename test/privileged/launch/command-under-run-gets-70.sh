#!/bin/bash
# A job is halted, and its agents end with `kedge run`. The operator then gives commands that need agents. Kedge's errors say that such a command
# "needs running agents, as under `kedge run`", so that is where they are given, and each succeeds.
# Wrong: `kedge run` exits with 70, and from then on `kedge status` says that it gave up on the job.
# Right: 0, as in release 0.5.0.
# With CONTROL=1 the first run finishes, and is not halted.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KEDGE_STORE=$S
if control; then
  run -- ../rank p20 30 || no_setup "the first run fails"
else
  run --stop-wait 2s -- ../rank p20 30 touchbusy awaitnever &
  await test -e busy; await op halt; wait $!
fi
op rollback --step 25 2>&1 | grep 'as under `kedge run`' || no_setup "that advice is no longer given"
statuses=
for command in "drain --wait" "verify" "rollback --step 20" "clean"; do
  run -- "$K" $command >log 2>&1; statuses+=" $?"
  cat log
  ! grep -q 'ended with exit status' log || no_setup "kedge $command itself fails"
done
op status
[ "$statuses" = " 0 0 0 0" ] || wrong "a drain, a verify, a rollback and a clean all succeeded under kedge run, whose statuses were$statuses"
right "each status is 0"
