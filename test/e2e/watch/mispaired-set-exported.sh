#!/bin/bash
# A coupled program renames the ocean's file and then the ice's, and once renames the ice's an extra time. Kedge goes on to save each ocean with the ice of the step before.
# It starts no launch from those, but `kedge list` shows them as any others, and `kedge export` gives the mixed pair with status 0 and no word. 953fe0b saved no such pair.
# Right (promises 3 and 14): the export has one step, fails, or warns. CONTROL=1 has no extra rename.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || exit 1
put() { echo $2 >new; mv new $1; }
for s in 1 2 3 4 5 6 7 8; do
  put ocean $s; sleep 0.6; put ice $s
  [ $s != 3 ] || [ -n "$CONTROL" ] || { sleep 1.5; put ice $s; }
  sleep 2
done
exit 1
M
run --max-failures 1 --watch ocean --watch ice -- sh ../model.sh >../log 2>&1 </dev/null; cat ../log
"$K" list --store "$T/store"
"$K" export --store "$T/store" ../out >../said 2>&1; rc=$?; cat ../said
[ $rc = 0 ] || { [ -z "$CONTROL" ] || no_setup "no export"; right "the export failed"; }
steps=$(find ../out \( -name ocean -o -name ice \) -exec cat {} + | paste -sd' ')
[ "$(wc -w <<<"$steps")" = 2 ] || no_setup "the export has no files"
[ "${steps% *}" = "${steps#* }" ] && right "the export has one step"
grep -Eq 'pair|belong' ../said && right "the export warns"
wrong "the export mixes the steps $steps"
