#!/bin/bash
# A watched model packs its output at the month's end, step 5. The set of step 3 is saved only after that, once the next has begun. The model is killed at step 7.
# When it has finished, the job is rolled back to step 3.
# Right (promise 15): the month has each step once. The rollback is refused until the month is unpacked, since its copy has gone. CONTROL=1 leaves out the kill and the rollback.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'SH'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 9); do
  echo "$step row" >>hist.$((step / 6)).txt
  [ $((step % 3)) != 0 ] || echo $step >restart.$step
  case $step in
    5) until find /proc/[0-9]*/fd -lname "$PWD/hist.0.txt" 2>/dev/null | grep -q .; do sleep 0.05; done # a step is longer than a listing
       gzip -f hist.0.txt ;;
    7) if mkdir ../saved 2>/dev/null; then : >restart.9; sh ../await 3; [ -n "$CONTROL" ] || kill -KILL $$; fi ;;
  esac
done
SH
job() { run --ranks 1 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'hist.*.txt={step} ' --output-series 'hist.*.txt' -- sh -e ../model.sh >"$T/log" 2>&1; status=$?; cat "$T/log"; }
expect() { [ "$status $(zcat hist.0.txt.gz | cut -d' ' -f1 | xargs)" = "$1 1 2 3 4 5" ] || wrong "status $status $2, and the month has $(zcat hist.0.txt.gz | xargs)"; }
export KEDGE_AGENT_KEEP_DURABLE=1steps:9
job; expect 0 "at first"
[ -z "$(find . -path './.kedge-*' -type f -size +0)" ] || wrong "copies are left: $(ls -AR)"
control && right "the month is whole"
op rollback --step 3 || no_setup "the rollback"
job; expect 70 "after the rollback"
gunzip hist.0.txt.gz
job; expect 0 "once it was unpacked"
right "the month is always whole"
