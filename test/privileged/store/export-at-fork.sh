#!/bin/bash
# A backup of step 20 is put back, and the nodes have the job's step 50. Restores fail and the status is CRITICAL until the operator chooses.
# A script runs `kedge export DIR` for the newest checkpoint meanwhile.
# Wrong: it writes step 20 and exits with 0, with no word of step 50 or of the choice.
# Right (`kedge export --help`: "by default the newest"): it fails as a restore does, or says that there is later work.
# With CONTROL=1 the operator first chooses the nodes' side.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent n0 r0 "$@" --nodes 2; agent n1 r1 "$@" --nodes 2; up 2; }
start one
play first "n0 n1" 10 durable 20 durable || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup; start two
play second "n0 n1" 30 40 50 durable || no_setup "$(cat second)"
stop n0 n1; rm -r "$S"; cp -a backup "$S"
op recover || no_setup "recover fails"
start three
await holds status "j.get('fork')"
control && choose 50
op export exported >said 2>&1 || right "$(cat said)"
cat said
grep -qE 'step 50|later|newer|older' said && right "$(cat said)"
wrong "the nodes have step 50, and the export says only: $(cat said)"
