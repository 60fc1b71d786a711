#!/bin/bash
# An ordinary user's program makes each slot's directory read-only once it is whole. The user rolls back to a set whose slot has been written again, so a file has to be put back there.
# Wrong: no launch can start. Right: the job resumes. With CONTROL=1 the directories stay writable.
# {slot} is refused, so the program has the step in those names instead.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch 'restart.{slot}'
cat > ../model.sh <<'M'
for step in $(seq $((KEDGE_RESTORED_STEP + 1)) 3); do
  dir=restart.$step; mkdir -p $dir; chmod u+w $dir; echo $step >$dir/state
  [ -n "$CONTROL" ] || chmod a-w $dir
  [ $step != 3 ] || [ $KEDGE_RESTORED_STEP != 0 ] || { sh ../await 1 && "$K" pin --store "$T/store" --step 1; }
  sleep 0.5
done
M
chown -R nobody "$T"
as() { timeout -k 10 100 setpriv --reuid nobody --regid "$(id -g nobody)" --clear-groups env HOME="$T" KEDGE_STAGING="$T" "$K" "$@"; }
job() { as run --store "$T/store" --agent "--dir $T/disk" --watch 'restart.{step}' --start-from none --check 'test -s "$1"' -- sh ../model.sh >>../log 2>&1; }
job && as rollback --store "$T/store" --step 1 >>../log 2>&1 || { cat ../log; no_setup "no rollback"; }
echo 9 >restart.1/state # so that it has to be put back
job; rc=$?; cat ../log
[ $rc = 0 ] && [ "$(cat restart.1/state)" = 1 ] && right "it resumed"
wrong "status $rc: $(tail -1 ../log)"
