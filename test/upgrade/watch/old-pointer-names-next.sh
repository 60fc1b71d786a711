#!/bin/bash
# The last release has saved the set 30 with the pointer "last=20 next=30", and with no later version. OLD is release 0.3.
# Wrong: the program goes on from 20, and the job ends with 0 and has a step twice.
# Right: the job is refused, and ends well once its script does what the refusal says. With CONTROL=1 the pointer has no "next".
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
[ "$1" != advised ] || echo last=$KEDGE_RESTORED_SET >latest
last=0; [ ! -e latest ] || . ./latest
[ $last = 0 ] || read -r last <restart.$last
for s in $(seq $((last + 10)) 10 60); do
  echo $s >>out.txt; sleep 0.3; echo $s >restart.$s
  echo "last=$s$([ -n "$CONTROL" ] || echo " next=$((s + 10))")" >latest; sleep 1
  [ "$1$s" != fails40 ] || { sh ../await 30; exit 1; }
done
M
job() { run --no-retry 1 --watch 'restart.{step}' "${@:2}" -- sh ../model.sh "$1" >../log 2>&1; rc=$?; cat ../log; }
K=${OLD:?}/bin/kedge job fails --watch latest --output out.txt
job resumes --watch latest --output 'out.txt={step}'
[ $rc = 2 ] && grep -q KEDGE_RESTORED_SET ../log || wrong "the pointer's pattern was not refused"
job advised --output 'out.txt={step}'
grep -q 'resumed from.*step 30' ../log || wrong "the job was not resumed from 30"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "10 20 30 40 50 60" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
