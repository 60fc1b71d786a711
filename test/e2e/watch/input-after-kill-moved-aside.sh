#!/bin/bash
# A watched job is started with no input by mistake, and is killed with its watcher, as scancel does. Some seconds later the user copies
# restart.100 in, and runs the same command. All that is written within five minutes of such a death counts as the job's, so the file is moved
# aside. The program starts cold, and the job ends with 0 and a wrong result. Release 0.3.0 left it in place.
# Right (docs/run.md: it "keeps restart files that you have brought since"): the program starts from restart.100, or Kedge
# refuses, moves nothing, and names a way on that works. CONTROL=1 lets the first launch fail by itself.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2 --plain-store
mkdir job; cd job || exit 2
run() { timeout -k 10 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 --watch 'restart.{step}' --start-from "${2:-none}" --check 5 -- sh -c "$1"; }
# The program kills the watcher of this cluster, which lives for as long as the program does. It may be ended at once for that.
cat >../killer.sh <<'M'
for p in /proc/[0-9]*; do
  [ "$(readlink "$p/cwd")" = "$PWD" ] && ls -l "$p/fd" | grep -q kedge-first && touch ../killed && kill -9 "${p#/proc/}"
done 2>/dev/null
M
[ -z "$CONTROL" ] || echo 'touch ../killed' >../killer.sh
run 'sh ../killer.sh; false'; [ $? = 70 ] && [ -e ../killed ] || exit 2
sleep 4; echo 7000 >restart.100
model='x=$(cat restart.100 || echo 0); echo $((x + 1)) >restart.110; echo $((x + 1)) >result'
run "$model" 2>../log; rc=$?; cat ../log
if [ $rc != 0 ] && [ ! -e result ] && grep -q -- --start-from ../log; then run "$model" 100; rc=$?; fi
[ "$rc $(cat result)" = "0 7001" ] && { echo "RIGHT: the job went on from its input"; exit 0; }
echo "WRONG: exit $rc with the result $(cat result), not 7001; moved aside: $(echo kedge-aside-*/*)"; exit 1
