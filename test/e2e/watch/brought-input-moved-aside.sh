#!/bin/bash
# A watched job is started before its spin-up has ended, and fails for want of input. The spin-up writes restart.100 elsewhere
# while that launch lives. The user moves the file in afterwards, and runs the same command. The file's time lies in the failed launch,
# so it is moved aside. The program starts cold, and the job ends with 0 and a wrong result. Release 0.3.0 left it in place.
# Right (docs/run.md: it "keeps restart files that you have brought since"): the program starts from restart.100, or Kedge
# refuses, moves nothing, and names a way on that works. CONTROL=1 writes the file before the first launch.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job; cd job || exit 2
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --max-failures 1 --watch 'restart.{step}' --start-from "${2:-none}" --check 5 -- sh -c "$1"; }
spin_up='echo 7000 >../restart.100'
[ -z "$CONTROL" ] || { sh -c "$spin_up"; spin_up=true; }
run "sleep 0.1; $spin_up; sleep 0.1; false"; [ $? = 70 ] || exit 2
mv ../restart.100 .
model='x=$(cat restart.100 || echo 0); echo $((x + 1)) >restart.110; echo $((x + 1)) >result'
run "$model" 2>../log; rc=$?; cat ../log
if [ $rc != 0 ] && [ ! -e result ] && grep -q -- --start-from ../log; then run "$model" 100; rc=$?; fi
[ "$rc $(cat result)" = "0 7001" ] && { echo "RIGHT: the job went on from its input"; exit 0; }
echo "WRONG: exit $rc with the result $(cat result), not 7001; moved aside: $(echo kedge-aside-*/*)"; exit 1
