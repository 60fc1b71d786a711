#!/bin/bash
# Agents have the --disk that they ask for, and the store is slow. The power fails while a checkpoint is being taken, and every
# node but one idle spare comes back. The job resumes, and passes KEDGE_REQUIRED, as SCR and VeloC programs do.
# Wrong: nothing is ever saved again. While a node is absent, a new leader keeps all garbage until a call is skipped for lack of
#   room. A required call waits for room instead, and is skipped for its deadline, which does not count.
# Right: the garbage makes way, and a checkpoint is saved.
# With CONTROL=1 the spare comes back too. (Calls without KEDGE_REQUIRED also get through, after one skip.)
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=4096
for i in 0 1; do agent "n$i" "r$i" A --disk 1MiB; done; up 2
play probe "n0 n1" 1
disk=$(sed -n 's/.*set it to \([0-9]*MiB\) or more.*/\1/p' "$T/probe" | head -1)
[ -n "$disk" ] || no_setup "the agent named no size: $(cat "$T/probe")"
stop n0 n1; rm -rf "$S" "$T/n0" "$T/n1"; new_store
flags=(--disk "$disk" --drain-rate 100KB/s --restore-wait 2s --nodes 5)
start() { agent "n$1" "r$(($1 % 2))" A "${flags[@]}"; }
for i in 0 1 2 3 4; do start $i; done; up 5
# Step 10 drains, 20 and 30 are kept, and one rank is late for step 40.
ranks="n0 n1 n2 n3"
launch first "$ranks" 10 20 30 "await$T/go" c40 "await$T/never"
within 120 holds list "30 in [c['step'] for c in j]" || no_setup "the first run: $(cat "$T/first")"
kill -STOP "${job[3]}"; touch "$T/go"
files() { [ "$(find "$T"/n? -name '*.bundle' | wc -l)" -ge 30 ]; }
within 120 files || no_setup "step 40 was not written"
stop n0 n1 n2 n3 n4; end_all
flags+=(--attempt-deadline 4s) # only so that each skip takes less than two minutes
for i in 0 1 2 3; do start $i; done
if [ -n "$CONTROL" ]; then start 4; up 5; else up 4; fi
play second "$ranks" r31 r32 r33 r34 r35
[ "$(restored second)" = 30 ] || no_setup "the second run: $(cat "$T/second")"
grep '^rank 0' "$T/second" | cut -c1-220
said second saved && exit 0
op list; op status
wrong "five required checkpoints in a row were skipped"
