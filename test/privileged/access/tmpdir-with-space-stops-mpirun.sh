#!/bin/bash
# A job starts its ranks with Open MPI on a local cluster, and its TMPDIR has a space.
# Wrong: mpirun splits the path of Kedge's wrapper there, and no rank starts. Right: both run. CONTROL=1 has no space.
. "$(dirname "$0")/../../lib/lib.sh" local
cluster up --nodes 2 --racks 2
scratch="$T/a b"; control && scratch=$T/ab
mkdir "$scratch"
TMPDIR=$scratch timeout -k 10 110 "$K" run --dir "$T/k" --max-failures 1 --ranks 2 -- mpirun sh -c 'echo "$1" >>ran' - 'two words'
[ "$(cat ran)" = $'two words\ntwo words' ] && right "both ranks have run"
wrong "the ranks have not run"
