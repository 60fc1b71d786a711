#!/bin/bash
# An allocation ends with one of step 20's two bundles in the store. The next has new nodes, all in one rack. Its job resumes from step 10,
# and crashes while step 11 is on its way to the store, which has ample room. The third allocation has the node with step 20's other bundle.
# Wrong: the commit of step 11, which was never saved, has deleted step 20's directory. The restore takes step 10.
# Right (promises 4 and 7): step 20 is restored. With CONTROL=1 the second allocation's job takes no checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024 GOMAXPROCS=2
start() { local n; for n in $2; do agent "$n" "${n:0:1}" "$1" --restore-wait 3s --nodes "$(wc -w <<<"$2")" "${@:3}"; done; up "$(wc -w <<<"$2")"; }
start A "a0 a1 b0 b1" --drain-rate 700KB/s --store-slots 1
play first "a0 a1" 10 durable 20 || no_setup "the first run: $(cat "$T/first")"
drained() { find "$S/checkpoints/$(saved_id first 20)"-* -name '*.bundle' -printf '%f\n' 2>/dev/null; }
half() { [ -n "$(drained)" ]; }
within 120 half; stop "${!pid[@]}"
[ "$(drained | wc -l)" = 1 ] || no_setup "the drain was not caught"
other=a0; [ -z "$(find "$T/a0" -name "$(drained | cut -c1-16)*")" ] || other=a1
start B "c0 c1" --drain-rate 1KB/s
steps=(c11); [ -z "$CONTROL" ] || steps=()
launch second "c0 c1" "${steps[@]}" "await$T/never"
within 120 said second "restored step 10" || no_setup "the second run: $(cat "$T/second")"
begun() { op events --json | grep -Eq '"kind": ?"drain"'; }
[ -n "$CONTROL" ] || within 120 begun || no_setup "step 11 was not committed"
gone() { ! half; }
within 2 gone && echo "step 20's directory was deleted"
crash; stop "${!pid[@]}"
start C "$other d0"
play third "$other d0" || no_setup "the third run: $(cat "$T/third")"
echo "step 20 was saved, nothing has been saved since, and the restore took step $(restored third)"
[ "$(restored third)" = 20 ]
