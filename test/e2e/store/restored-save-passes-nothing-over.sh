#!/bin/bash
# Step 20 is saved, and its two holders go down. The job resumes from step 10, and takes step 11 while the store is down, so that is not
# reported saved. It crashes, and the next run restores step 11. The next allocation has only step 20's holders.
# Wrong: it restores step 20, though the job has been handed a checkpoint that passed it over.
# Right (recovery.md, of one that is passed over: "no restore chooses it"): step 10, or no run is given step 11 before the store knows.
# With CONTROL=1 the store is back before the first allocation ends.
. "$(dirname "$0")/../../lib/lib.sh" agents
start() { local n; for n in $2; do agent $n r$n $1 --restore-wait 2s "${@:3}"; done; up "$(wc -w <<<$2)"; }
start A "a b c d e f g h" --nodes 8
launch first a 10 durable "touch$T/ten" "await$T/go" 20
within 120 test -e "$T/ten" || no_setup "step 10: $(cat "$T/first")"
away="a $(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'a'][0]")"
mv "$S" "$T/away"; touch "$T/go"; ended || no_setup "step 20: $(cat "$T/first")"
await_record "$(saved_id first 20)" $away
stop $away; mv "$T/away" "$S"; up 6

left=("${!pid[@]}")
launch second "${left[0]}" "touch$T/restored" "await$T/down" 11
within 120 test -e "$T/restored" && [ "$(restored second)" = 10 ] || no_setup "no fall back: $(cat "$T/second")"
mv "$S" "$T/away"; touch "$T/down"
recorded() { [ "$(find "$T"/[a-h]/*/records -newer "$T/down" -name '[0-9]*' | wc -l)" -ge 2 ]; }
within 120 recorded || no_setup "step 11 was not committed: $(cat "$T/second")"
crash
launch third "${left[0]}"
within 10 said third restored # it may wait for the store
if [ -n "$CONTROL" ]; then mv "$T/away" "$S"; within 120 said third "restored step 11" || exit 1; op drain --wait || no_setup "the drain"; fi
crash; stop "${!pid[@]}"; [ -n "$CONTROL" ] || mv "$T/away" "$S"

start B "$away" --nodes 2
play fourth a || no_setup "the second allocation: $(cat "$T/fourth")"
cat "$T"/{second,third,fourth}
[ "$(restored third) $(restored fourth)" != "11 20" ] || exit 1
