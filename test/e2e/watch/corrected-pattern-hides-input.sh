#!/bin/bash
# A job is to go on from a spin-up's restart.100. Its first `kedge run` has a typing error in --watch, and the program fails at once.
# The user corrects the pattern. The start note does not list restart.100, so that is taken for the failed launch's, and moved aside.
# The program starts cold, and the job ends with 0 and a wrong result. Release 0.3.0 left the input in place.
# Right (docs/run.md: only "what earlier launches wrote" is moved aside): the program starts from restart.100.
# CONTROL=1 has the right pattern in both runs.
. "$(dirname "$0")/../../lib/lib.sh"
new_store
export KEDGE_SOCKET=$T/own.sock
mkdir job; cd job || exit 2
echo 7000 >restart.100; echo restart.100 >rpointer
cat >../model.sh <<'M'
step=0 x=0
if [ -e rpointer ]; then name=$(cat rpointer); step=${name#restart.}; x=$(cat "$name"); fi
echo $((x + 1)) >restart.$((step + 10)); echo restart.$((step + 10)) >rpointer; echo $((x + 1)) >result
M
run() { timeout -k 10 110 "$K" run --store "$T/store" --agent "--dir $T/disk" --max-failures 1 "$@"; }
right=(--watch 'restart.{step}' --start-from 100) first=(--watch 'restart_{step}' --start-from none --check 5)
[ -z "$CONTROL" ] || first=("${right[@]}")
run "${first[@]}" -- false; [ $? = 70 ] || exit 2
run "${right[@]}" -- sh ../model.sh; rc=$?
[ "$rc $(cat result)" = "0 7001" ] && { echo "RIGHT: the job went on from its input"; exit 0; }
echo "WRONG: exit $rc with the result $(cat result), not 7001; moved aside: $(echo kedge-aside-*/*)"; exit 1
