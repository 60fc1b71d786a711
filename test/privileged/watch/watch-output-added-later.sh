#!/bin/bash
# A watched job has one --output. It fails some steps after its last saved set. The user sees that the program appends to a second file,
# and declares that too in the next submission, with a right mark.
# Wrong: the restore leaves that file uncut and says nothing, so the steps after the set come twice, and the job ends with 0.
# Right (promise 14; "a restore cuts each output before its first record with a later label"): each step once, or a refusal that adds no row.
# CONTROL=1 declares both files from the start.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
while [ $step -lt 50 ]; do
  step=$((step + 1))
  echo "$step row" >>energy; echo "$step row" >>probes
  [ $((step % 10)) != 0 ] || echo $step >restart.$step
  [ $step != "$1" ] || { : >restart.40; sh ../await 20; exit 3; }
done
M
first=(--output 'energy={step} ') both=(--output 'energy={step} ' --output 'probes={step} ')
control && first=("${both[@]}")
run --no-retry 3 --watch 'restart.{step}' --start-from none --check 'test -s "$1"' "${first[@]}" -- sh ../model.sh 35 >../log 2>&1; cat ../log
[ "$(steps durable)" = 20 ] || no_setup "the first run left $(op list)"
run --watch 'restart.{step}' "${both[@]}" -- sh ../model.sh never; status=$?
[ $status != 124 ] || no_setup "timed out"
twice=$(cut -d' ' -f1 probes | sort -n | uniq -d | xargs)
[ -z "$twice" ] && right "status $status, and no step comes twice"
wrong "status $status, and the output has these steps twice: $twice"
