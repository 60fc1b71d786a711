#!/bin/bash
# A watched program's last set is a stump, so Kedge pins the checkpoint before it and will not start from it. The user exports the job, and imports it into a new store.
# Wrong: that store has no pin, which Kedge takes for the user's word, and the program is started from the stump with status 0.
# Right (promise 14): the import or the launch is refused, and the way on that it names works. CONTROL=1 finishes the last set.
# OLD is release 0.4, which saved such sets.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ "$KEDGE_RESTORED_STEP" = 0 ] || { wc -c <"r.$KEDGE_RESTORED_STEP" >../got; exit 0; }
for step in 1 2 3; do
  bytes=100000; [ $step != 3 ] || [ -n "$CONTROL" ] || bytes=95000
  head -c $bytes /dev/zero >r.$step
  [ $step = 1 ] || sh ../await $((step - 1))
done
M
job() { run --watch 'r.{step}' -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log; }
K=${OLD:?}/bin/kedge job
[ $rc = 70 ] || [ -n "$CONTROL" ] || no_setup "the first run ended with $rc"
control || { job; [ $rc = 70 ] && grep -q "kedge rollback" ../log || wrong "the new release started from the doubted set"; }
"$K" export --store "$T/store" ../out && rm -r "$T/store" "$T/disk" r.* || no_setup "no export"
new_store
if ! run -- "$K" import ../out >../said 2>&1 </dev/null; then
  cat ../said; grep -q 'may be unfinished.*--edited' ../said && [ -z "$CONTROL" ] || no_setup "the import failed"
  run -- "$K" import --edited ../out </dev/null && job && [ "$rc $(cat ../got)" = "0 95000" ] && right "the set was imported only on the user's word"
  wrong "the way on does not work"
fi
job
[ $rc = 70 ] && [ -z "$CONTROL" ] && [ ! -e ../got ] && right "the launch was refused"
[ "$(cat ../got)" = 100000 ] && right "the program got a whole set"
wrong "the program was given $(cat ../got) of 100000 bytes, and the status is $rc"
