#!/bin/bash
# Backup A is of step 10, and backup B, after another allocation, of step 40. The store is lost, A is put back, and the job goes on with other
# nodes to a pin of step 9000. The operator then copies B over the store and runs `kedge recover`.
# Wrong: B's log is longer and has used the same IDs, so the store's own durable pin of step 9000 is no longer listed, and the job resumes from step 40.
# Right (operate.md: "the job goes on from the newest checkpoint there"): step 9000 stays listed.
# With CONTROL=1 it is A that is copied over.
. "$(dirname "$0")/../../lib/lib.sh" agents
allocation() {
  agent "$1"0 r0 "$2" --nodes 2; agent "$1"1 r1 "$2" --nodes 2; up 2
  play "$2" "${1}0 ${1}1" "${@:3}" && op drain --wait || no_setup "$(cat "$2")"
  stop "$1"0 "$1"1
}
allocation n one 10; cp -a "$S" A
allocation n two p20 durable 25 durable 30 durable 40 durable; cp -a "$S" B
rm -r "$S"; cp -a A "$S"; op recover || no_setup "recover fails"
allocation m three p9000
if control; then cp -a A/. "$S"; else cp -a B/. "$S"; fi
op recover || right "recover refuses"
[[ " $(steps durable --store-only) " == *" 9000 "* ]] && right "step 9000 is listed"
allocation k four
wrong "the pin of step 9000 is not listed, and the job resumed from step $(restored four)"
