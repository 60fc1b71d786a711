#!/bin/bash
# A store has a trial at step 100. The first leg replaces that with KEDGE_REPLACE, as Kedge advises, and runs to its end at step 10.
# Wrong: the first try gives 75, "has since been taken back to step 10", and every later one 70, "has saved no step of its own", though this leg saved step 10.
# Right (workflow.md): the leg finishes, at once or, if its script has failed after the model, at the next try. With CONTROL=1 the trial is at step 1.
. "$(dirname "$0")/../../lib/lib.sh" run
build_rank job/rank
leg() { run --ranks 1 --max-failures 1 --leg 1 -- "$@" >log 2>&1; }
for script in succeeds fails; do
  S=$T/$script; new_store; run_flags=(--store "$S" --agent "--dir $T/disk")
  run --ranks 1 -- ./rank "$(control && echo 1 || echo 100)" >log 2>&1 || no_setup "$(cat log)"
  trial=$(ask list "j[-1]['id']") || no_setup "no list"
  case $script in
    succeeds) KEDGE_REPLACE=$trial leg ./rank 5 10 ;;
    fails) ! KEDGE_REPLACE=$trial leg sh -c 'mkdir once && ./rank 5 10; false' && leg ./rank ;;
  esac && grep -q 'finished leg 1\. .*step 10' log || wrong "if its script $script: $(tail -n 1 log | cut -d' ' -f4-)"
done
right "the leg has finished"
