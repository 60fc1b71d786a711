#!/bin/bash
# shellcheck disable=SC2015,SC2317,SC2154,SC2086 # `within` calls functions, lib.sh sets variables, and lists of nodes are split
# Step 20 is saved, and its two holders go down. The job resumes from step 10, and takes step 11 while the store is down, so that is not
# reported saved. It crashes, and the next run restores step 11. The next allocation has only step 20's holders.
# Wrong: it restores step 20, though the job has been handed a checkpoint that passed it over.
# Right (promises.md, of one that is passed over: "no restore chooses it"): step 10, or no run is given step 11 before the store knows.
# With CONTROL=1 the store is back before the first allocation ends.
# shellcheck source-path=SCRIPTDIR source=lib.sh disable=SC1091
. "$(dirname "$0")/lib.sh"
start() { local n; for n in $2; do agent $n r$n $1 --restore-wait 2s "${@:3}"; done; up "$(wc -w <<<$2)"; }
start A "a b c d e f g h" --nodes 8
launch first a 10 durable "mark$d/ten" "await$d/go" 20
within 60 test -e "$d/ten" || nope "step 10: $(cat "$d/first")"
away="a $(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == 'a'][0]")"
mv "$store" "$d/away"; touch "$d/go"; ended || nope "step 20: $(cat "$d/first")"
stop $away; mv "$d/away" "$store"; up 6

left=("${!pid[@]}")
launch second "${left[0]}" "mark$d/restored" "await$d/down" 11
within 60 test -e "$d/restored" && [ "$(restored second)" = 10 ] || nope "no fall back: $(cat "$d/second")"
mv "$store" "$d/away"; touch "$d/down"
recorded() { [ "$(find "$d"/[a-h]/*/records -newer "$d/down" -name '[0-9]*' | wc -l)" -ge 2 ]; }
within 60 recorded || nope "step 11 was not committed: $(cat "$d/second")"
crash
launch third "${left[0]}"
within 10 said third restored # it may wait for the store
if [ -n "$CONTROL" ]; then mv "$d/away" "$store"; within 60 said third "restored step 11" || exit 1; op drain --wait || nope "the drain"; fi
crash; stop "${!pid[@]}"; [ -n "$CONTROL" ] || mv "$d/away" "$store"

start B "$away" --nodes 2
run fourth a || nope "the second allocation: $(cat "$d/fourth")"
cat "$d"/{second,third,fourth}
[ "$(restored third) $(restored fourth)" != "11 20" ] || exit 1
