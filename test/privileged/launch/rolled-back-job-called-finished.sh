#!/bin/bash
# A job finishes at step 20. The operator finds a mistake, and rolls back to step 10. In the next run the rebuilt model cannot start.
# Its script lacks `set -e`, and ends with an echo.
# Wrong: `kedge run` exits with 0, and says "the job finished. Checkpoint ... (step 10) is durable".
# Right (launching.md): 70, since it "neither restored nor saved in a job that is unfinished".
# With CONTROL=1 the first run is halted at step 20, and does not finish.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
echo '../rank "$@"; echo "the script ends"' >model.sh
if control; then
  run --stop-wait 2s -- bash model.sh 10 durable 20 touchbusy awaitnever &
  await test -e busy; await op halt; wait $!
else
  run -- bash model.sh 10 durable 20 || no_setup "the first run fails"
fi
op rollback --step 10 || no_setup "no rollback"

mv ../rank ../rank.away
run -- bash model.sh 20; status=$?
[ $status != 0 ] || wrong "status 0 for a job that was rolled back to step 10, and whose model has not started since"
right "status $status"
