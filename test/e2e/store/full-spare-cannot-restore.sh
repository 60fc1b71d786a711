#!/bin/bash
# Diskless agents have the --memory that the manual asks for. Four nodes work in one rack, and a spare in another is their partner.
# The store goes down, the job takes two more checkpoints, and a working node dies. The job is launched again with the spare.
# Wrong: the spare has filled its cap with its partners' copies, and kept no room for a rank's buffer. It holds the very shard that
# its rank needs, yet every restore fails with KEDGE_ENOROOM for as long as the store is down. With STORE=up, only the first does.
# Right (promises 4 and 7): the first launch restores the newest saved step, and the job was told of each that was skipped.
# Step 2 and a restore take 18 MiB beside step 1, whose copies must stay once the leader knows that the store is down.
# With CONTROL=1 there are three working nodes, so the spare has room left.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=2048 TRY=20
work="a b c d"; [ -z "$CONTROL" ] || work="a b d"
n=$(($(wc -w <<<"$work") + 1)); flags=(--diskless --memory $((8 * ${FITS:=1} + 9))MiB --restore-wait 3s --nodes "$n")
agent s r2 A "${flags[@]}"; up 1; for w in $work; do agent "$w" r1 A "${flags[@]}"; done; up "$n"
# The spare has no room for a call beside a checkpoint that the store lacks, so with the store up each waits for the drain before it.
calls=$(seq -f t%g 2 $((FITS + 2))); [ "$STORE" != up ] || calls=${calls//$'\n'/ durable }
launch first "$work" 1 durable "touch$T/durable" "await$T/go" $calls "touch$T/saved" sleep600
within 120 test -e "$T/durable" || no_setup "the first run: $(cat "$T/first")"
[ "$STORE" = up ] || mv "$S" "$T/away"
touch "$T/go"; within 120 test -e "$T/saved" || no_setup "the first run: $(cat "$T/first")"
await said first ".*\\(step \\|t\\)$((FITS + 2))[ :]" # another rank may have made that file before this one has spoken
grep '^rank 0' "$T/first"
for step in $(seq $((FITS + 2))); do
    if said first "saved step $step"; then newest=$step
    elif control || [ "$STORE" = up ] || ((step <= FITS)) || ! said first ".*t$step: .*no room in memory"; then wrong "step $step was not saved"; fi
done
control || [ "$STORE" = up ] || ((newest < step)) || no_setup "the spare is not full"
sleep 2; crash; stop d
play second "${work/d/s}"
[ "$(restored second)" = "$newest" ] || wrong "step $newest is saved and whole, and was not restored: $(grep '^rank 0' "$T/second")"
