#!/bin/bash
# A backup of step 20 is put back. The job had gone on to step 50 on m0 and m1. The next allocation has those and the backup's own nodes,
# and says so with --nodes 4. The agents of m0 and m1 start a few seconds after the others, well within --restore-wait.
# Wrong: the restore does not wait for them, and resumes from step 20 with no question.
# Right (promise 4): it fails until the operator chooses.
# With CONTROL=1 all four agents are up before the ranks start.
. "$(dirname "$0")/../../lib/lib.sh" agents
pair() { agent "$1"0 r0 "${@:2}"; agent "$1"1 r1 "${@:2}"; }
pair n one --nodes 2; up 2
play first "n0 n1" 20 durable && op drain --wait || no_setup "$(cat first)"
stop n0 n1; cp -a "$S" backup; pair m two --nodes 2; up 2
play second "m0 m1" 50 durable || no_setup "$(cat second)"
stop m0 m1; rm -r "$S"; cp -a backup "$S"; op recover || no_setup "recover fails"
pair n three --nodes 4; up 2
control && { pair m three --nodes 4; up 4; }
launch third "n0 n1"
control || { within 10 test -s third; pair m three --nodes 4; }
ended
[ "$(restored third)" = 20 ] && wrong "the job resumed from step 20, while two of its four nodes, which have step 50, had yet to join"
right "$(head -n 1 third)"
