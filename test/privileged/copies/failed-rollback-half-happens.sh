#!/bin/bash
# A job runs ahead of a slow store. `kedge rollback --pin-newer` to a saved checkpoint times out, and the allocation ends before that is drained.
# Wrong: the next allocation resumes from step 30, as if there had been no rollback, but has it pinned as "left by a rollback to step 20".
# Right: a rollback that has timed out takes effect as a whole, or not at all.
# CONTROL=1 leaves the rollback out.
. "$(dirname "$0")/../../lib/lib.sh" agents
for n in 0 1 2; do agent n$n r$n A --nodes 3 --drain-rate 1KB/s; done; up 3
play first "n0 n1 n2" 20 30 || no_setup "$(cat first)"
control || ! op rollback --step 20 --pin-newer --timeout 5s || no_setup "the rollback has ended"
stop n0 n1 n2
for n in 0 1 2; do agent n$n r$n B --nodes 3; done; up 3
play second "n0 n1 n2" || no_setup "$(cat second)"
op list
case $(restored second):$(ask list "[c['step'] for c in j if c['pinned']]") in
  "30:[]") right "the rollback had no effect" ;;
  "20:[30]") right "the rollback took effect as a whole" ;;
esac
wrong "the job resumed from step $(restored second), and the pins are $(ask list "[(c['step'], c['pin_note']) for c in j if c['pinned']]")"
