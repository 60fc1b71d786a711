#!/bin/bash
# Both holders of a pin that the store lacks come back with empty disks, so the pin is listed as lost. A node that never held it then goes down.
# Wrong: the pin is listed as saved again, though no copy of it exists.
# Right (promise 1): it stays lost.
# With CONTROL=1 that node stays up.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { agent "$1" "rack-$1" A --nodes 5 --drain-rate 1KB/s --restore-wait 5s; }
for n in n{0..4}; do start "$n"; done; up 5
play first n0 p1 || no_setup "$(cat first)"
holders=() others=()
for n in n{0..4}; do
  if find "$n" -name '*.bundle' | grep -q .; then holders+=("$n"); else others+=("$n"); fi
done
stop "${holders[@]}"; rm -r "${holders[@]}"
for n in "${holders[@]}"; do start "$n"; done; up 5
await holds list "j[0]['state'] == 'lost'"
control || { stop "${others[0]}"; up 4; }
op list
[ "$(steps lost)" = 1 ] || wrong "the pin has no copy, and was listed as lost, but is now listed as saved"
right "the pin is still listed as lost"
