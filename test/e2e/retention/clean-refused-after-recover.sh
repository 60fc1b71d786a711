#!/bin/bash
# Step 10 is durable, and one of two ranks has made its call for step 20 when the allocation ends. The store loses its log, and `kedge recover` rebuilds it. Both nodes return.
# Wrong: `kedge clean` is refused, and says to bring back nodes of an earlier allocation, though the job never had others.
# Right: the nodes drop their copies. With CONTROL=1 the log is not lost.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in a b; do agent $n r$n "$1" --nodes 2 --restore-wait 2s; done; up 2; }
bundles() { [ "$(find "$T/a" -name '*.bundle' | wc -l)" -ge "$1" ]; }
rank() { KEDGE_STORE=$S KEDGE_RUN=second KEDGE_RANK=$1 KEDGE_SIZE=2 KEDGE_SOCKET=$T/$2.sock "$T/rank" "${@:3}" >>"$T/second" 2>&1 & }
start A
play first "a b" 10 durable || no_setup "the first run: $(cat "$T/first")"
rank 0 a c20 sleep100; rank 1 b sleep100
within 120 bundles 3 || no_setup "no copy of step 20"
stop a b; end_all
[ -n "$CONTROL" ] || rm -r "$S/log"
op recover || no_setup "recover"
start B
op clean --timeout 110s || exit 1
