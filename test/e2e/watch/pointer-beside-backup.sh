#!/bin/bash
# A watched program writes "last=30 next=40" after the set 30, and its script copies all restart files before each start.
# The set 30 comes back with "last=20". It has been read, so Kedge takes the program to continue it, and the job ends with 0 and has a step twice.
# Right: each step once. With CONTROL=1 the script copies nothing.
# A pattern for the pointer is refused, so the script writes it before each launch.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'KEDGE_RESTORED_SET' --watch 'restart.{step}' --watch latest
cat >../model.sh <<'M'
[ -z "$KEDGE_RESTORED_SET" ] || echo last=$KEDGE_RESTORED_SET >latest
[ -n "$CONTROL" ] || cat restart.* >../backup 2>/dev/null
last=0; [ ! -e latest ] || . ./latest
[ $last = 0 ] || read -r last <restart.$last
for s in $(seq $((last + 10)) 10 60); do
  echo $s >>out.txt; sleep 0.3; echo $s >restart.$s
  echo "last=$s next=$((s + 10))" >latest; sleep 1
  [ $KEDGE_LAUNCH$s != 140 ] || { : >restart.50; sh ../await 30; exit 1; }
done
M
run --watch 'restart.{step}' --start-from none --check 'test -s "$1"' --output 'out.txt={step}' -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
grep -q 'resumed from.*step 30' ../log || no_setup "the job was not relaunched from 30"
[ $rc = 0 ] && [ "$(xargs <out.txt)" = "10 20 30 40 50 60" ] && right "each step is there once"
wrong "status $rc, and the output has $(xargs <out.txt)"
