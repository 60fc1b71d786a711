#!/bin/bash
# A whole allocation is suspended, and the user runs the job to its end on other hosts. That launch leaves its claim beside the outputs.
# The old allocation is resumed while the store hangs; a store that takes 0.1 s for each look-up does as well. The outputs are elsewhere.
# Wrong: the old rank sees the claim, but its own leader vouches for it, so it appends step 4 to the finished output.
# Right: each step once. With CONTROL=1 the store has no fault.
. "$(dirname "$0")/../../lib/lib.sh" hosts
faulty_view
build gated-appender.c
mkdir $G/h5
new_store "$T/view/store"
job=(timeout -k 10 240 "$K" run --store "$T/view/store" --shell "bash $T/shell" --agent "--listen 127.0.0.1:0")
{ echo $BASHPID > $G/h5/cgroup.procs; exec "${job[@]}" --hosts h1,h2 -- env GATES="$T" "$T/model"; } >../old 2>&1 </dev/null &
within 120 test -e ../at-3 && "$K" drain --wait --store "$T/view/store" >/dev/null || no_setup "$(cat ../old)"
for pid in $(cat $G/h2/cgroup.procs); do [ "$(readlink /proc/$pid/exe)" != "$T/model" ] || rank=$pid; done
old_is() { for h in 5 1 2; do echo $1 > $G/h$h/freezer.state; done; }
old_is FROZEN
touch ../new-goes-on
"${job[@]}" --hosts h3,h4 -- env GATES="$T" KEDGE_LAUNCH=2 "$T/model" >../new 2>&1 </dev/null || no_setup "$(cat ../new)"
[ "$(xargs < history)" = "1 2 3 4 5 6" ] || no_setup "the second run wrote $(xargs < history)"
touch ../old-goes-on; [ -n "$CONTROL" ] || touch ../hangs
old_is THAWED
wrote_or_ended() { [ -e ../appended ] || [ ! -e "/proc/$rank" ]; }
within 8 wrote_or_ended
cat ../old ../new
[ "$(xargs < history)" = "1 2 3 4 5 6" ] && right "each step is there once"
wrong "the finished job's output now has steps $(xargs < history)"
