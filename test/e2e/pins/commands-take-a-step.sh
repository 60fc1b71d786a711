#!/bin/bash
# The operator names checkpoints by their steps, with agents and without, and after a rollback has left two pins of one step.
# Right: each command takes the job's own checkpoint of that step. An unpin never chooses between two, and a step that is not kept is refused.
# Takes about 50 s.
. "$(dirname "$0")/../../lib/lib.sh" agents
pins() { ask list "*[c['id'] for c in j if c['pinned']]"; }
refused() { op "${@:2}" >said 2>&1; [ $? = 2 ] && grep -q "$1" said || wrong "kedge ${*:2}: $(cat said)"; }
reads() {
  rm -rf out
  [ "$(op show --json --step "$1" | python3 -S -c "import json,sys; print(json.load(sys.stdin)['id'])")" = "$2" ] || wrong "show does not take $2"
  op export --step "$1" out | grep "$2" || wrong "export does not take $2"
  [ "$(op verify --step "$1" | grep -oE '[0-9]{15}' | sort -u)" = "$2" ] || wrong "verify does not take $2"
}
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first "n0 n1" 10 durable 20 durable || no_setup "$(cat first)"
left=$(saved_id first 20)
op pin --step 20 && [ "$(pins)" = "$left" ] || wrong "the pins are $(pins)"
reads 10 "$(saved_id first 10)"
op rollback --step 10 || no_setup "no rollback"
refused "passed over" export --step 20 out2
play second "n0 n1" 20 durable || no_setup "$(cat second)"
own=$(saved_id second 20)
reads 20 "$own"
for verb in pin unpin verify show; do
  refused "step 15" $verb --step 15
  refused "either" $verb --step 20 "$own"
done
stop n0 n1
op pin --step 20 && [ "$(pins)" = "$left $own" ] || wrong "without agents, the pins are $(pins)"
refused "$left $own" unpin --step 20
op unpin "$own" && op unpin --step 20 && [ -z "$(pins)" ] || wrong "the pins are still $(pins)"
right "each command took the checkpoint that was meant"
