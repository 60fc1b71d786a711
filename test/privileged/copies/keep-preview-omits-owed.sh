#!/bin/bash
# The rule keeps every 10 steps, and the store is slow, so several of the rule's checkpoints wait on the nodes as saved. The operator asks
# `kedge keep 2` what it would delete. It answers "it would delete no checkpoint now, so give --yes if you mean it", and the operator does.
# Wrong: the checkpoints that were waiting are deleted at once, though the preview named none of them.
# Right: the preview names every checkpoint that the command then deletes.
# With CONTROL=1 the store is fast, so the same checkpoints are durable.
. "$(dirname "$0")/../../lib/lib.sh" agents
rate=(--drain-rate 50KB/s); control && rate=()
agent n0 r0 one "${rate[@]}"; agent n1 r1 one "${rate[@]}"; up 2
op keep 2,10steps:20 || no_setup "no rule"
KB=2048 play out "n0 n1" 10 20 30 40 50 60 70 || no_setup "$(cat out)"
control && op drain --wait
listed() { ask list "*[c['step'] for c in j if c['state'] != 'lost']"; }
before=$(listed); op list
[ "$before" = "10 20 30 40 50 60 70" ] || no_setup "the rule keeps only $before"
preview=$(op keep 2 2>&1); echo "$preview"
op keep 2 --yes || right "the command is refused"
op list; after=$(listed) unnamed=
for step in $before; do [[ " $after " == *" $step "* ]] || grep -qw "$step" <<<"$preview" || unnamed+=" $step"; done
[ -z "$unnamed" ] && right "the preview named all that went"
wrong "steps$unnamed were deleted, and the preview had said: $preview"
