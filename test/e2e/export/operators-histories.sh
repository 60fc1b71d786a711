#!/bin/bash
# Random histories of an operator's: legs, crashes, rollbacks, resets, replacements, unpins, backups, purges and archives, some killed or overlapping.
# Right: the archive and the legs always agree with a plain model of what the job descends from. SEEDS names other histories, and MOVES their length.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh"
build_rank
for seed in ${SEEDS:-1}; do
  mkdir "$seed"
  (cd "$seed" && python3 "$HERE/operators_history.py" "$K" "$T/rank" "$seed" "${MOVES:-40}") || wrong "seed $seed"
done
right "every history has kept to the model"
