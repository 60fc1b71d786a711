#!/bin/bash
# Two members of an ensemble have work left. One had finished, and was then rolled back. The other has crashed for good,
# and the operator has given `kedge drain --wait` under its `kedge run`, in place of the model.
# Wrong: `kedge ensemble` shows both as finished, with no problem.
# Right: it shows neither as finished.
# With CONTROL=1 there is no rollback and no drain, and only the first is finished.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
build_rank
new_members 9 back crashed
member() {
  timeout -k 10 100 env -C "$1" kedge run --ensemble "$T/place" --hosts a1,b1 --shell ssh --store checkpoints --no-retry 1 \
    --agent "--topology $T/racks.txt --restore-wait 2s" -- "${@:2}" >>"$1/log" 2>&1
}
member back "$T/rank" 10 durable 20 || no_setup "$(cat back/log)"
member crashed sh -c "$T/rank 10; exit 1"; [ $? = 70 ] || no_setup "$(cat crashed/log)"
expected=back
if ! control; then
  S=$T/back/checkpoints op rollback --step 10 || no_setup "no rollback"
  member crashed kedge drain --wait || no_setup "$(cat crashed/log)"
  expected=
fi
kedge ensemble "$T/place" | tee shown
finished=$(sed -n 's,.*/\([a-z]*\)/checkpoints  *finished .*,\1,p' shown | xargs)
[ "$finished" = "$expected" ] || wrong "these members are shown as finished: $finished"
right "no member with work left is shown as finished"
