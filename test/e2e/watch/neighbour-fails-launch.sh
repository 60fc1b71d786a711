#!/bin/bash
# Two members of an ensemble, each with a store and a pattern of its own, start together in one directory. One deletes the other's sign,
# whose launch then fails as if a later one had taken over. Each such failure counts towards --max-failures. Release 0.3.0 ran both.
# Right: both finish at their first launch. CONTROL=1 starts the second member in another directory.
# The script holds a's input open for a moment, only so that the two starts overlap on every run.
. "$(dirname "$0")/../../lib/lib.sh" run
member() {
  KEDGE_SOCKET=$T/$1.sock timeout -k 10 110 "$K" run --store "$T/store-$1" --agent "--dir $T/disk-$1" --max-failures 1 --watch "$1.{step}" "${@:2}" -- \
    sh -c "touch $T/$1.began; echo state > $1.1" >"$T/$1.log" 2>&1
}
wait_for() { for _ in $(seq 2400); do compgen -G "$1" >/dev/null && return; sleep 0.05; done; return 1; }
new_store "$T/store-a"; new_store "$T/store-b"
mkdir ../other; echo input > a.0
{ wait_for "$T/b.began"; } >> a.0 &
member a --start-from 0 & a=$!
wait_for '.kedge-scratch-*' || no_setup "the first member did not begin"
( [ -z "$CONTROL" ] || cd ../other || exit; member b --start-from none --check 6 ) || no_setup "the second member failed"
wait $a; rc=$?; wait; cat ../a.log
grep -q 'outside this launch' ../a.log && no_setup "the second member was too slow"
[ $rc = 0 ] && right "both finished"
wrong "the first member ended with status $rc"
