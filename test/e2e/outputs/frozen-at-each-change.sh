#!/bin/bash
# A rank takes an output over from a run that died, and later closes. It is frozen before each of its changes to a directory in turn, and another run takes over.
# It is then killed, or thaws while that run is writing, or thaws once that has closed.
# Right: the later run succeeds, and its output has each step once. CONTROL=1 tries only the first change.
# Takes about 40 s.
. "$(dirname "$0")/../../lib/lib.sh" local
build stepwise.c model -rdynamic
cluster up --nodes 2 --racks 2
socket=$(on printenv KEDGE_SOCKET)
export KEDGE_SOCKET=$socket KEDGE_RANK=0 KEDGE_SIZE=1
soon() { local end=$((SECONDS + 120)); until "$@"; do [ $SECONDS -lt $end ] || no_setup "waited in vain for: $*"; sleep 0.002; done; }
has_steps() { [ "$(xargs <history)" = "$(seq "$1" | xargs)" ] || wrong "after change $change, $fate, step $1's output has: $(tail -5 history | xargs)"; }
thaw() { touch thawed; wait "$old"; }

for ((change = 1; ; change++)); do
  for fate in killed thawed-early thawed-late; do
    rm -f frozen thawed
    NO_CLOSE=1 ./model 0 >/dev/null || wrong "no run could follow change $change"
    ./model $change >/dev/null 2>&1 & old=$!
    soon eval '[ -e frozen ] || [ -z "$(jobs -rp)" ]'
    [ -e frozen ] || break 2
    [ $fate != killed ] || { kill -9 $old; wait $old 2>/dev/null; }
    ./model 0 saved >last & new=$!
    soon test -e saved
    [ $fate != thawed-early ] || { before=$(wc -l <history); thaw; has_steps "$before"; }
    rm saved; wait $new || wrong "after change $change, $fate, the later run failed"
    [ $fate != thawed-late ] || thaw
    has_steps "$(<last)"
  done
  control && right "the output has each step once"
done
[ $change -gt 20 ] || no_setup "the rank was frozen at only $change changes"
right "the output has each step once, whichever of $((change - 1)) changes the old rank was frozen at"
