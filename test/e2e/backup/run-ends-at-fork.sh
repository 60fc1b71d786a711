#!/bin/bash
# A store is backed up, and `kedge run` goes 30 steps further with its own agent. The backup is put back. That is done with a backup from before the
# job's first save, and with one of step 30.
# Wrong: the job starts from the backup unasked, or is launched again and again.
# Right: `kedge run` ends before it launches, and names the way on. The nodes' side can then be chosen with no agents running.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank
export KB=64
run -- true >../log 2>&1 || no_setup "$(cat ../log)"
for last in 30 60; do
  cp -a "$S" ../backup
  run -- "$T/rank" $((last - 10)) durable $last durable >../log 2>&1 || no_setup "$(cat ../log)"
  rm -r "$S"; mv ../backup "$S"
  run -- touch launched >../log 2>&1; rc=$?; cat ../log
  [ $rc = 70 ] && [ ! -e launched ] || wrong "the job was launched, or ended with status $rc"
  grep -q "kedge rollback $(id_of $last)" ../log || wrong "the way on is not named"
  op status 2>&1 | tr -s ' \n' ' ' | grep -q 'older than the nodes' || wrong "the status does not show it: $(op status 2>&1)"
  op rollback --step $last || wrong "the nodes' side cannot be chosen"
  run -- "$T/rank" >../log 2>&1 && grep -q "restored step $last" ../log || wrong "$(cat ../log)"
done
right "the operator chose"
