#!/bin/bash
# A watched job of a parameter study appends to Re=100/log, and flushes it before each set. It crashes after a save, and is relaunched.
# Wrong: in --output 'Re=100/log={step} ', Kedge takes the path's = for the start of the mark, and looks after a file "Re" that never exists.
# The log is not cut, so it has steps twice, and the status is 0.
# Right (promise 14): the log has each step once, or the flag is refused. With CONTROL=1 the directory is Re100.
. "$(dirname "$0")/../../lib/lib.sh" run
export case=Re=100; control && case=Re100
mkdir $case
cat >model <<'END'
for ((step = KEDGE_RESTORED_STEP + 1; step <= 6; step++)); do
  echo "$step energy" >>$case/log
  echo state >$case/r.$step
  if [ $step = 4 ] && [ "$KEDGE_LAUNCH" = 1 ]; then sh ../await 3; exit 1; fi
done
END
run --watch "$case/r.{step}" --start-from none --check 'test -s "$1"' --output "$case/log={step} " --output-flushed -- bash model </dev/null >"$T/log" 2>&1
status=$?
cat "$T/log"
((status < 124)) || no_setup "the job did not end"
[ $status = 0 ] || { control && no_setup "status $status"; right "refused"; }
rows=$(cut -d' ' -f1 $case/log | xargs)
[ "$rows" = "1 2 3 4 5 6" ] && right "each step is there once"
wrong "status 0, and the log has the steps $rows"
