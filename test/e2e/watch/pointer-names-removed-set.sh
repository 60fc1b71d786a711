#!/bin/bash
# A watched program writes "last=30 next=40" after the set 30, and keeps only its newest set.
# The set 30 comes back with "last=20". That set has gone, so each launch fails before it writes anything, and the job is given up.
# Right: the job resumes. With CONTROL=1 the pointer has no "next".
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'restart.{step}' --watch latest
cat >../model.sh <<'M'
[ -z "$KEDGE_RESTORED_SET" ] || echo last=$KEDGE_RESTORED_SET >latest
last=0; [ ! -e latest ] || . ./latest
[ $last = 0 ] || read -r last <restart.$last || exit 3
for s in $(seq $((last + 10)) 10 50); do
  echo $s >>out.txt; sleep 0.3; echo $s >restart.$s
  echo "last=$s$([ -n "$CONTROL" ] || echo " next=$((s + 10))")" >latest; sleep 1
  [ $KEDGE_LAUNCH$s != 140 ] || { : >restart.50; sh ../await 30; rm restart.[123]0; exit 1; }
done
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 30' ../log || no_setup "the job was not relaunched from 30"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "10 20 30 40 50" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
