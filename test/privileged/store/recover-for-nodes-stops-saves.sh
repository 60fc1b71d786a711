#!/bin/bash
# The store lags. Three of five nodes are lost for good, and the allocation ends. The operator runs `kedge recover`, as promises.md and operate.md say
# for nodes that are gone. No backup is involved. Agents have the default --keep, and the 8 states of disk that memory.md asks for, with one to spare.
# Wrong: all three checkpoints on the nodes become pins. Soon every call fails, until the store has drained and read back a pin.
# Right (the brief's lost rack and lagging drain): saves go on, as in 0.5.0.
# With CONTROL=1 recover is left out.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=8192 TRY=15 KEDGE_REQUIRED_TIMEOUT=15
start() { local n; for ((n = 0; n < $1; n++)); do agent n$n r$((n > 2 ? 2 : n)) "${@:2}" --nodes "$1" --disk 72MiB --restore-wait 5s; done; up "$1"; }
start 5 one --drain-rate 10KB/s
play first "n0 n1" 10 20 30 40 || no_setup "$(cat first)"
stop n0 n1 n2 n3 n4
control || op recover || no_setup "recover fails"
start 2 two --drain-rate 10KB/s
play second "n0 n1" r50 r60 r70 r80 || no_setup "$(cat second)"
grep '^rank 0' second; op list
said second "saved step 80" || wrong "$(grep -c '^rank 0 missed' second) of 4 calls failed: $(grep -m1 '^rank 0 missed' second)"
right "saves go on"
