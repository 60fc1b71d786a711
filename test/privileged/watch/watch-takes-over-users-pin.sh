#!/bin/bash
# A watched job ends its spin-up, and the user pins that checkpoint with a note, as in the help of `kedge pin`. The job is then run four more times, and reads its file each time.
# Wrong: the next launch writes its own note over the user's, and a later one releases the pin as its own. The checkpoint is deleted with no word. Release 0.5.0 keeps it.
# Right (promise 8): a pin stays until the user takes it back. With CONTROL=1 the names have {step}, so no launch pins anything.
. "$(dirname "$0")/../../lib/lib.sh" run
cat >../model.sh <<'M'
step=$KEDGE_RESTORED_STEP
[ $step = 0 ] || read -r _ <state${CONTROL:+.$step}
for step in $(seq $((step + 1)) $((step + $1))); do echo $step >new; mv new state${CONTROL:+.$step}; done
M
pattern=state
! control || pattern='state.{step}'
job() { run --watch "$pattern" --start-from none --check 2 -- sh -e ../model.sh "$1" || no_setup "a run failed"; }
job 1
id=$(id_of 1) && op pin "$id" --note 'end of spin-up' || no_setup "the pin"
job 4
op list
job 1; job 1; job 1
op list
holds list "[c for c in j if c['id'] == $id and c.get('pinned')]" && right "the user's pin stays"
wrong "the user pinned step 1, and the durable steps are now: $(steps durable)"
