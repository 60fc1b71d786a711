#!/bin/bash
# Remembered set-ups are lost in three ways. Right: no checkpoint is skipped, the agents stay under their cap, and all ranks of the relaunch compute.
. "$(dirname "$0")/../../lib/lib.sh" set-up

# memo_bytes: prints how many the agent of node0 holds.
memo_bytes() {
  find "/proc/$(pgrep -f "agent.*$C/node0( |$)" | head -1)/fd" -lname '*kedge-memo*' -exec stat -L -c %s {} + 2>/dev/null | awk '{ n += $1 } END { print n + 0 }'
}
fits() { [ $(($(memo_bytes) + 2 * 55000 * 1024)) -le 150000000 ]; }
computes_again() { echo 2 >input; touch crash; held 2; all 2 "computed 2"; finish; ! grep skipped log || wrong "${D##*/}: a skip"; cluster down; }
too_large() {
  begin too-large --memory 100MB; KB=60000 HOLD=2 launch "$T/model"; held 1
  grep -q 'not remembered: no room' log || wrong "too large: no rank says why: $(cat log)"
  computes_again
}
# The state grows to most of the cap once the set-up is in two domains.
squeezed() {
  begin squeezed --memory 150MB; touch small; KB=20000 STATE_KB=55000 HOLD=2 launch "$T/model"
  spread 1; ! fits || no_setup "node0 has only $(memo_bytes) bytes of memos"
  rm small; held 1
  within 60 fits || wrong "squeezed: $(memo_bytes) bytes of memos are over the cap"
  finish; ! grep skipped log || wrong "squeezed: a skip"; cluster down
}
power_cut() {
  begin power-cut
  HOLD=2 launch "$T/model"; held 1; spread 1
  await holds status "j['checkpoints'][-1]['state'] == 'durable'"
  echo 2 >input; cluster kill node0 node1 node2 node3 node4; cluster start node0 node1 node2 node3 node4
  held 2; all 2 "computed 2"; finish; cluster down
}
episodes too_large squeezed power_cut
right "only time was lost"
