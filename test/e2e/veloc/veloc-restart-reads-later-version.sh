#!/bin/bash
# A VeloC program in file mode has a `persistent` directory, and routes the same original name at each version.
# It has saved versions 1 to 5. The user goes back to version 4, and the nodes crash while the new version 5 is being saved.
# The next restart is from version 4, but Kedge takes the old version 5, which it put at the original path itself,
# for the user's edit of version 4. Nobody edited anything.
# Right (promise 3): the restart from version 4 has version 4's bytes.
# CONTROL=1 crashes the nodes just before that checkpoint's last call, and not just after.
. "$(dirname "$0")/../../lib/lib.sh" connector
build veloc_model.c
echo "persistent = $T/run/persistent" >cfg
wait_for() { for _ in $(seq 12000); do [ -e $1.0 -a -e $1.1 ] && return; sleep 0.01; done; cat $T/said; exit 2; }
cluster up --nodes 5 --racks 5
job cfg 5 >$T/said || { cat $T/said; exit 2; }
job cfg 1 from=4 gate=$T/gate hold=$T/held >$T/said &
wait_for $T/gate.reached
grep -q 'rank 0 has step 4 from version 4' $T/said || { cat $T/said; exit 2; }
# The ranks are on node0 and node2. With the other nodes frozen, the save cannot finish before the crash.
if [ -z "$CONTROL" ]; then
  $K local freeze --dir $C node1 node3 node4 >/dev/null
  touch $T/gate; wait_for $T/held
fi
$K local kill --dir $C all >/dev/null; wait
$K local start --dir $C all >/dev/null || exit 2
job cfg 0 | tee $T/said
got=$(sed -n 's/^rank . has step \([0-9]*\) from version \([0-9]*\)/\1 from version \2,/p' $T/said | xargs)
echo "the ranks got the bytes of step: ${got:-none, the restart was refused}"
[ "$got" = "4 from version 4, 4 from version 4," ]
