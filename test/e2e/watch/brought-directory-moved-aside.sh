#!/bin/bash
# A watched job whose sets are directories fails for want of input. The user then moves a spin-up's directory in with mv, and runs the same command.
# Moving a directory leaves the times of its files alone, so they pass for the failed launch's, though they are older than it. The directory is
# moved aside, the program starts cold, and the job ends with 0 and a wrong result. Release 0.3.0 left it in place.
# Right (docs/run.md: it "keeps restart files that you have brought since"): the program starts from restart.100, or Kedge
# refuses, moves nothing, and names a way on that works. CONTROL=1 brings the directory with cp -a.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir -p job spin-up/restart.100; echo 7000 >spin-up/restart.100/u; cd job || exit 2
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --max-failures 1 --watch 'restart.{step}' --start-from "${2:-none}" --check 5 -- sh -c "$1"; }
run false; [ $? = 70 ] || exit 2
sleep 0.1
if [ -n "$CONTROL" ]; then cp -a ../spin-up/restart.100 .; else mv ../spin-up/restart.100 .; fi
model='x=$(cat restart.100/u || echo 0); mkdir restart.110; echo $((x + 1)) >restart.110/u; echo $((x + 1)) >result'
run "$model" 2>../log; rc=$?; cat ../log
if [ $rc != 0 ] && [ ! -e result ] && grep -q -- --start-from ../log; then run "$model" 100; rc=$?; fi
[ "$rc $(cat result)" = "0 7001" ] && { echo "RIGHT: the job went on from its input"; exit 0; }
echo "WRONG: exit $rc with the result $(cat result), not 7001; moved aside: $(echo kedge-aside-*/*)"; exit 1
