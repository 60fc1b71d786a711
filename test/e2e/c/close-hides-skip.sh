#!/bin/bash
# docs/reference/snapshots.md: a checkpoint is skipped if the agent is dead or a file changes after the call, and "kedge_wait, kedge_status
# and kedge_close report such skips". In both cases kedge_checkpoint and kedge_close give KEDGE_OK, 2 s after the skip, though
# nothing is ever saved. After the agent's death kedge_status counts no skip either.
# Right: a result other than KEDGE_OK from the call, or else from the close, with the skip shown by kedge_status. CONTROL=1 leaves the agent and the file alone.
. "$(dirname "$0")/../../lib/lib.sh" local
build close-hides-skip.c prog
seen=
for fault in file agent; do
  "$K" local up --dir "$T/k" --nodes 3 --racks 3 >/dev/null || no_setup
  pid=$(pgrep -f -- "agent .*--socket $T/k/run/sockets/node0 ") || no_setup
  [ "$CONTROL" = 1 ] && fault=none
  said=$(timeout -s KILL 110 "$K" local exec --dir "$T/k" -- ./prog $fault "$pid") || no_setup "$said"
  [ $fault = agent ] && { "$K" local start --dir "$T/k" node0 >/dev/null || no_setup; }
  sleep 3; "$K" local exec --dir "$T/k" -- "$K" list >list 2>&1
  grep -Eq '^ *[0-9]+ +7 ' list || case $said in *"checkpoint=0 close=0"|"status=0 checkpoint=0"*) seen="$seen [$fault: $said]";; esac
  [ $fault != none ] || [ "$said" = "checkpoint=0 close=0" ] || wrong "with no fault, the library said: $said"
  "$K" local down --dir "$T/k" >/dev/null; rm -rf "$T/k"
done
[ -z "$seen" ] && right "each checkpoint was saved, or its skip was reported"
wrong "nothing was saved, and the library said:$seen"
