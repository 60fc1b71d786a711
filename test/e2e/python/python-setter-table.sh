#!/bin/bash
# Two values that an array would change: a pandas table with 64-bit IDs beside floats would lose the IDs' low bits, and a list of masked arrays its masks.
# Right (promise 3): the same values, or a refusal. With CONTROL=1 the IDs are small and nothing is masked.
# It needs pandas, which python3-xarray brings.
. "$(dirname "$0")/../../lib/lib.sh" local
cases=("table 60" "masked 1"); control && cases=("table 20" "masked 0")
cluster up --nodes 2 --racks 2
model() { timeout -k 5 110 "$K" run --dir "$T/k" --ranks 1 --max-failures 1 -- /usr/bin/python3 "$HERE/python-setter-table.py" $1 </dev/null 2>&1 | tee log | grep -E '^(value|refused)'; }
changed=
for c in "${cases[@]}"; do
  saved=$(model "$c") && restored=$(model "$c") || no_setup "$(cat log)"
  echo "$c: saved $saved; restored $restored"
  [ "$saved" = "$restored" ] || changed+=" ${c% *}"
  "$K" reset --yes --store "$T/k/store" >/dev/null
done
[ -z "$changed" ] && right "nothing came back changed"
wrong "these came back changed:$changed"
