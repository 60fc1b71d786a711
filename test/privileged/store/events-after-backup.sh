#!/bin/bash
# The operator keeps a record with `kedge events`, and notes its last epoch and serial. The store is lost, a backup is put back, and the job goes on
# with other nodes, in another epoch. The operator goes on with the record by `kedge events --after EPOCH:SERIAL`.
# Wrong: it prints nothing of the new restore and save, not even a gap, and exits with 0.
# Right: it prints them, or marks a gap, or fails.
# With CONTROL=1 the store is not lost.
. "$(dirname "$0")/../../lib/lib.sh" agents
allocation() {
  agent "$1"0 r0 "$2" --nodes 2; agent "$1"1 r1 "$2" --nodes 2; up 2
  play "$2" "${1}0 ${1}1" "${@:3}" durable || no_setup "$(cat "$2")"
}
allocation n one 10; stop n0 n1; cp -a "$S" backup
allocation n two {20..40}
last=$(op events | tail -n 1 | python3 -S -c 'import json,sys; print("%(epoch)d:%(serial)d" % json.load(sys.stdin))') || no_setup "no events"
stop n0 n1
control || { rm -r "$S"; cp -a backup "$S"; }
op recover || no_setup "recover fails"
allocation m three 50
op events --after "$last" >later || right "the command fails"
grep -qE '"kind":"gap"|"step":50' later && right "the record goes on"
wrong "the job has restored and saved step 50 since $last, and events --after prints $(wc -l <later) lines"
