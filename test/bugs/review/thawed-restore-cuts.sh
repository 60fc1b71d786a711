#!/bin/bash
# A rank has two protected outputs, which it opens once, after the restore. Its node freezes while a restore cuts the first, and a spare takes over.
# The node thaws once the new launch has written step 4, and its rank runs before the news of its end has come.
# Wrong: Kedge's own restore goes on to the second output, and cuts the file that the new launch is writing. The job exits with 0.
# Right (P0, C14): each step once. With CONTROL=1 the node never thaws.
HERE=$(cd "$(dirname "$0")" && pwd); . "$HERE/../leads/hosts.sh"
cc -rdynamic -o ../model "$HERE/slow-restorer.c" -I"$P/include" -L"$P/lib" -lkedge -Wl,-rpath,"$P/lib" || nope "cc"
run -- "$T/model" >../log 2>&1 </dev/null & job=$!
within 60 test -e cutting || nope "$(cat ../log)"
echo FROZEN > $G/h2/freezer.state
within 60 test -e at-4 || nope "$(cat ../log)"
if [ -z "$CONTROL" ]; then
  # The rank alone thaws first, as it may on a node with many cores.
  for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || echo $pid > $G/h1/cgroup.procs; done
  within 10 test -e returned # a restore that asks its frozen agent does not return
  echo THAWED > $G/h2/freezer.state
fi
touch go-on
wait $job; rc=$?; cat ../log
[ $rc = 124 ] && nope "timed out"
[ "$rc $(cat a b | xargs)" = "0 1 2 3 4 5 6 1 2 3 4 5 6" ] && right "each step is there once"
wrong "status $rc, and the outputs have steps $(xargs <a), and $(xargs <b)"
