#!/bin/bash
# A rank has two protected outputs, which it opens once, after the restore. Its node freezes while a restore cuts the first, and a spare takes over.
# The node thaws once the new launch has written step 4, and its rank runs before the news of its end has come.
# Wrong: Kedge's own restore goes on to the second output, and cuts the file that the new launch is writing. The job exits with 0.
# Right: each step once. With CONTROL=1 the node never thaws.
. "$(dirname "$0")/../../lib/lib.sh" hosts
build slow-restorer.c model -rdynamic
run -- "$T/model" >../log 2>&1 </dev/null & job=$!
within 120 test -e cutting || no_setup "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
within 120 test -e at-4 || no_setup "$(cat ../log)"
if [ -z "$CONTROL" ]; then
  # The rank alone thaws first, as it may on a node with many cores.
  for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || echo $pid > $G/h1/cgroup.procs; done
  within 10 test -e returned # a restore that asks its frozen agent does not return
  echo THAWED > $G/h2/freezer.state
fi
touch go-on
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ "$rc $(cat a b | xargs)" = "0 1 2 3 4 5 6 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $rc, and the outputs have steps $(xargs <a), and $(xargs <b)"
