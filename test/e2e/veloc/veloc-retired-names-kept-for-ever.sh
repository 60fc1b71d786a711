#!/bin/bash
# A VeloC program has the step for its version, and a name for each phase: year0, year1, ... The rule is 2,100steps:2.
# Wrong: each name keeps a line of its own after its last call, and that line's periods never end. So the store keeps the term's count
# for every name that was ever written, for ever: here every multiple of 100. Nothing can release them but dropping the term.
# Right (operate.md: "one at each of the last five multiples"): a handful stay. CONTROL=1: there is one name.
. "$(dirname "$0")/../../lib/lib.sh" local
build veloc_names.c
cluster up --nodes 2 --racks 2 --plain-store --keep-durable 2,100steps:2
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
calls=()
for s in $(seq 50 50 1600); do
  if control; then calls+=("ocean:$s"); else calls+=("year$((s / 200)):$s"); fi
done
ranks 1 "$T/model" "${calls[@]}" || no_setup "the job failed"
for _ in {1..100}; do
  read -ra kept < <(on kedge list --json | python3 -c "import json,sys; print(*[c['step'] for c in json.load(sys.stdin)])")
  [ ${#kept[@]} -ge 1 ] && [ ${#kept[@]} -le 8 ] && right "it keeps ${kept[*]}"
  sleep 0.2
done
wrong "2,100steps:2 keeps ${#kept[@]} checkpoints: ${kept[*]}"
