#!/bin/bash
# A member's model has ended, and its last drain is under way. The operator sees a bad result, and gives `kedge rollback --step 1 --pin-newer`.
# Wrong: the member's mark of having finished is taken from the store after that rollback. So the same command says NOTHING WAS RUN and gives 0, with the job at step 1.
# Right (ensemble.md: skipped "until its command or its store changes"; X1): it runs from step 1. With CONTROL=1 the rollback comes after `kedge run` has ended.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one
S=$T/one/checkpoints
member() {
  env -C one kedge run --ensemble "$T/place" --hosts 'a[1-2],b[1-2]' --shell ssh --ranks 2 --store checkpoints \
    --agent "--topology $T/racks.txt --drain-rate 10kB/s" -- "$T/model" 7 3 >>one/log 2>&1
}
member & first=$!
soon "the member did not save" said one 'saved step 1'
op pin --step 1 && op drain --wait || no_setup "no pin"
rm one/hold1
soon "the model did not end" said one 'draining checkpoint'
! control || wait $first
op rollback --step 1 --pin-newer || no_setup "no rollback"
wait; cat one/log; : >one/log
member; status=$?; cat one/log
said one 'from step 1' || wrong "the job stands at step $(op show --json | python3 -S -c 'import json,sys; print(json.load(sys.stdin)["step"])') of 3, and the status is $status: $(tail -n 1 one/log)"
right "the member runs again from step 1"
