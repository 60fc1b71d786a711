#!/bin/bash
# A child writes each restart, and then makes its --done file. The writer of set 3 is killed when its file has the full size and half the values. The model goes on, and ends with 0 after set 4.
# Wrong: at the exit that set is saved too, though it has no done.3, and it pushes out the whole set 2.
# Right (watch.md: with --done, a set is saved once the program has made that file): set 3 is not saved. With CONTROL=1 no writer is killed.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
for step in 1 2 3 4; do
  sh -c 'truncate -s 8 r.$1; printf aaaa 1<>r.$1; [ $1$CONTROL != 3 ] || kill -9 $$; printf aaaabbbb 1<>r.$1; touch done.$1' _ $step
  [ $step -gt 2 ] || sh ../await $step
done
M
run --watch 'r.{step}' --done 'done.{step}' --start-from none --check 8 -- sh ../model.sh || no_setup "status $?"
for step in $(steps durable); do
  op export "$(id_of $step)" ../out.$step >/dev/null || no_setup "no export"
  grep -rq aaaabbbb ../out.$step || wrong "the durable steps are $(steps durable), and the set $step is torn, and never had its --done file"
done
right "the durable steps $(steps durable) are whole"
