#!/bin/bash
# Two jobs with stores of their own share `persistent`. One only reads the name "forcing", which the other writes. The reader's last checkpoint is from 0.3.0.
# The writer, which is upgraded, adds a version whose note names that job. Wrong: the upgraded reader is offered no version, and its checkpoints are refused.
# With ROLLBACK=1 the reader then saves once more under 0.3.0, and is rolled back. Wrong: the version is noted as its own for good, and passed over.
# Right: "the restart takes the newest there that this store's job did not write". OLD is release 0.3, installed. With CONTROL=1 the reader was never run under 0.3.0.
. "$(dirname "$0")/../../lib/lib.sh" local
printf 'scratch = %s/scratch\npersistent = %s/persistent\n' "$T" "$T" >veloc.cfg
new=$P old=${OLD:?}; control && old=$new
use() { P=$1 K=$1/bin/kedge; build veloc_calls.c; }
run() { ranks 2 ./model "$@" >log 2>&1; }
writer() {
  use "$new"
  "$K" local up --dir "$T/w" --nodes 2 --racks 2 >log 2>&1 || no_setup "$(cat log)"
  timeout -k 5 110 mpirun -n 2 "$K" local exec --dir "$T/w" -- ./model "$@" >log 2>&1; local status=$?
  "$K" local down --dir "$T/w" >/dev/null 2>&1
  [ $status = 0 ] || no_setup "$(cat log)"
}
reader() { use "$1"; cluster up --nodes 2 --racks 2 --keep-durable 4; run "${@:2}"; local status=$?; cluster down; return $status; }
writer write:forcing:100
reader "$old" offered:forcing:100 save:ocean:10 || no_setup "$(cat log)"
writer restart:forcing write:forcing:200
if [ -n "${ROLLBACK:-}" ]; then
  reader "$old" restart:ocean offered:forcing:200 save:ocean:20 || no_setup "$(cat log)"
  "$new/bin/kedge" rollback --step 10 --store "$T/k/store" >log 2>&1 || no_setup "$(cat log)"
fi
reader "$new" restart:ocean offered:forcing:200 save:ocean:20 || wrong "$(grep -v 'no effect' log | grep '^kedge\|offered')"
right "the other job's newest version is offered"
