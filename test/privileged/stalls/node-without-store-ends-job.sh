#!/bin/bash
# A new allocation of 20 nodes, four of them spares, restores from the store. One working node loses its mount of the store after its agent has joined.
# Wrong: that node's restore fails, so every rank's does. Nobody reads its bundle for it, it is not called sick, and `kedge run` counts a crash of
#   the program. It launches on the same nodes three times, exits with 70, and advises a rollback. The spares are never used.
# Right: the job resumes, on a spare or with the help of a peer.
# With CONTROL=1 that node dies instead.
. "$(dirname "$0")/../../lib/lib.sh" own-mounts agents
. "$HERE/mounts.sh.inc"
view faultyfs
export KB=64
for i in 0 1; do agent "old$i" "r$i" A --nodes 2; done; up 2
play first "$(echo old{0,0,0,0,0,0,0,0,1,1,1,1,1,1,1,1})" 10 durable || no_setup "the first run: $(tail -3 "$T/first")"
stop old0 old1
for i in $(seq 11 29); do agent "n$i" "r$(((i - 10) / 4))" B --nodes 20 --restore-wait 5s; done; up 19
behind_view n10 r0 B --nodes 20 --restore-wait 5s; up 20
if control; then stop n10; else touch "$T/fails"; fi
timeout -k 5 100 "$K" run --store "$S" --spares 4 -- "$T/rank" 20 >"$T/second" 2>&1; status=$?
grep -v '^rank' "$T/second"; grep -m1 '^rank 0 failed' "$T/second"; op status | grep -A3 -E '^(OK|WARN|CRIT|Blame)'
said second "saved step 20" || wrong "one node lacks the store and four spares are well, but the job did not resume: kedge run ended with $status"
right "the job resumed from step $(restored second)"
