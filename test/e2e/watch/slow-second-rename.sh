#!/bin/bash
# A coupled program computes the ocean and renames ocean.cpt, then computes the ice, which takes longer, and renames ice.cpt. Counting the renames
# pairs them rightly, as release 0.3.0 did. Kedge now ends the job, since it looks like one that renamed a file once more than the other.
# Right: the job finishes.
# CONTROL=1 makes the ocean the slower.
# Several fixed names are refused, so the program has the step in them.
. "$(dirname "$0")/../../lib/lib.sh" run refusals
refused 'put {step}' --watch ocean.cpt --watch ice.cpt
cat > ../model.sh <<'M'
put() { sleep $2; echo $step > $1.tmp; mv $1.tmp $1.$step.cpt; }
ocean=0.2 ice=2; [ -z "$CONTROL" ] || ocean=2 ice=0.2
for step in 1 2 3 4 5 6; do put ocean $ocean; put ice $ice; done
M
run --watch 'ocean.{step}.cpt' --watch 'ice.{step}.cpt' --start-from none --check 4 -- sh ../model.sh >../log 2>&1; rc=$?; cat ../log
[ $rc = 124 ] && no_setup "timed out"
[ $rc = 0 ] && right "the job finished"
wrong "the job was ended with status $rc"
