#!/bin/bash
# A watched program never reads its restart file: every launch starts from the beginning. The file has the date in its header, so the user
# leaves it out with --ignore, as the rehearsal advises. The verdict is "exact". rehearse.md half admits it.
# Right: 20 (a bad restart) or 22 (unproven).
# CONTROL=1: the file has no date, so nothing is ignored.
. "$(dirname "$0")/../../lib/lib.sh"
export KEDGE_SOCKET=$T/own.sock
mkdir job; cd job
cat > model.sh <<'M'
for s in 1 2 3 4 5 6; do { [ -n "$CONTROL" ] || date +%s%N; echo "step $s"; } > new; mv new state.cpt; sleep 0.7; done
echo 42 > result
M
timeout -k 10 240 "$K" rehearse --watch state.cpt --start-from none --check 'test -s "$1"' $([ -n "$CONTROL" ] || echo --ignore state.cpt) --compare result -- sh model.sh >../log 2>&1; rc=$?; tail -12 ../log | cut -c1-250
case $rc in 0) wrong "a program that never reads its restart file was called exact" ;; 21) wrong "the ignored file made it irreproducible" ;; 20|22) right "the verdict is $rc" ;; esac
no_setup "exit $rc"
