#!/bin/bash
# As brought-input-moved-aside, but the watcher has died, or was too slow to note the launch's end. The user moves the input in within 3 s of that.
# Wrong: the input is taken for that launch's work and set aside, so the job starts cold and ends with 0.
# Right: the program starts from restart.100, or Kedge refuses and moves nothing. With CONTROL=1 the end is noted.
. "$(dirname "$0")/../../lib/lib.sh" run
watch() { run --max-failures 1 --watch 'restart.{step}' --start-from none --check 5 -- sh -c "$1"; }
echo 7000 >../restart.100
watch false; [ $? = 70 ] || no_setup "the first launch did not fail"
mv ../restart.100 .
# The note is cut after the move, so that no machine is too slow for those 3 s.
control || sed -i 's/{"ended":true}$//' .kedge-first-*.json || no_setup "no start note"
watch 'x=$(cat restart.100 || echo 0); echo $((x + 1)) >restart.110; echo $((x + 1)) >result'; status=$?
[ $status != 0 ] && [ ! -e result ] && [ -e restart.100 ] && right "the job is refused, and its input stays"
[ "$status $(cat result)" = "0 7001" ] && right "the job went on from its input"
wrong "exit $status with the result $(cat result), not 7001"
