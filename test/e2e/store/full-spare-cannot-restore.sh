#!/bin/bash
# Diskless agents have the --memory that the manual asks for. Four nodes work in one rack, and a spare in another is their partner.
# The store goes down, two more checkpoints are saved, and a working node dies. The job is launched again with the spare.
# Wrong: the spare has filled its cap with its partners' copies, and kept no room for a rank's buffer. It holds the very shard that
# its rank needs, yet every restore fails with KEDGE_ENOROOM for as long as the store is down. With STORE=up, only the first does.
# Right (promise 4; "The store is down. With two domains or more, saves and restores go on"): step 3 is restored.
# With CONTROL=1 there are three working nodes, so the spare has room left.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048 WAIT=20
work="a b c d"; [ -z "$CONTROL" ] || work="a b d"
n=$(($(wc -w <<<"$work") + 1)); flags=(--diskless --memory 17MiB --restore-wait 3s --nodes "$n")
agent s r2 A "${flags[@]}"; up 1; for w in $work; do agent "$w" r1 A "${flags[@]}"; done; up "$n"
launch first "$work" 1 durable "touch$T/durable" "await$T/go" 2 3 "touch$T/saved" sleep600
within 60 test -e "$T/durable" || no_setup "the first run: $(cat "$T/first")"
[ "$STORE" = up ] || mv "$S" "$T/away"
touch "$T/go"; within 60 test -e "$T/saved" || no_setup "the first run: $(cat "$T/first")"
sleep 2; crash; stop d
for try in 1 2 3 4; do
    play "try$try" "${work/d/s}"; grep '^rank 0' "$T/try$try"
    [ "$(restored "try$try")" != 3 ] || { echo "try $try restored step 3"; [ "$try" = 1 ]; exit; }
done
wrong "step 3 is saved and whole, and four launches could not restore it"
