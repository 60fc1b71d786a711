#!/bin/bash
# A coupled model writes the ocean's section of its restart file, and then the ice's. Each ends in the same line. Once, the ice's is given up, so the file
# lacks a tenth. Its last bytes are those of the whole files, and come only once in it, so Kedge saves it at once, with no pin or word, and restarts from it.
# Right (promise 14): one clearly shorter set is not saved, so the relaunch gets set 4. CONTROL=1 ends each section in its own name.
. "$(dirname "$0")/../../lib/lib.sh" run
cat > ../model.sh <<'M'
[ "$KEDGE_LAUNCH" = 1 ] || { echo "$KEDGE_RESTORED_STEP" >../got; exit 0; }
section() { echo "BEGIN $1"; head -c $2 /dev/urandom; echo "END OF SECTION${CONTROL:+ $1}"; }
for s in 1 2 3 4 5 6 7; do
  { section ocean 900000; [ $s = 5 ] || section ice 100000; } >r.$s
  [ $s -le 2 ] || sh ../await $((s - 2)) || exit 3
done
exit 1
M
run --watch 'r.{step}' --start-from none --check $(control && echo 1000062 || echo 1000052) -- sh ../model.sh >../log 2>&1 </dev/null; rc=$?; cat ../log
[ -e ../got ] || no_setup "there was no relaunch, and the status is $rc"
[ "$(cat ../got)" = 5 ] && wrong "the relaunch got set 5, which has no ice; kedge run exited with $rc"
right "the relaunch got set $(cat ../got)"
