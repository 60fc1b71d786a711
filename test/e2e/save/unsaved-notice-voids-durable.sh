#!/bin/bash
# Step 20 is saved, and its two holders go down. The job resumes from step 10, and takes step 11 while the store is down, so that is never
# reported saved. The next allocation has step 20's holders: it restores step 20, which becomes durable. The third has them and one more old node.
# Wrong: that node brings word that step 11 passed step 20 over. Every restore then fails, though step 20 is durable and whole.
# Right (promise 9, "old state cannot mislead the job"; a checkpoint is passed over only "once that run has saved"): the job resumes from step 20.
# With CONTROL=1 the one more node has an empty disk.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=1024
start() { local n; for n in $2; do agent $n r$n $1 --restore-wait 2s "${@:3}"; done; up "$(wc -w <<<$2)"; }
holders() { echo "$1" "$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == '$1'][0]")"; }
start A "a b c d e f g h" --drain-rate 300KB/s
launch first a 10 durable "touch$T/ten" "await$T/go" 20
within 120 test -e "$T/ten" || no_setup "step 10: $(cat "$T/first")"
away=$(holders a); touch "$T/go"; ended || no_setup "step 20: $(cat "$T/first")"
await_record "$(saved_id first 20)" $away
stop $away; up 6
[ -z "$(find "$S" -name "manifest-$(saved_id first 20)")" ] || no_setup "step 20 has drained"
left=("${!pid[@]}")
launch second "${left[0]}" "touch$T/restored" "await$T/down" 11
within 120 test -e "$T/restored" && [ "$(restored second)" = 10 ] || no_setup "no fall back: $(cat "$T/second")"
mv "$S" "$T/away"; touch "$T/down"
witness() { for one in "${left[@]}"; do [ -n "$(find "$T/$one" -name gaps)" ] && ! grep -qsr run "$T/$one"/*/bundles && return; done; false; }
within 5 witness || one=new # no node need keep a notice
said second "saved step 11" && no_setup "step 11 was reported saved"
crash; stop "${!pid[@]}"; mv "$T/away" "$S"
start B "$away" --nodes 2
play third a && [ "$(restored third)" = 20 ] && op drain --wait || no_setup "the second allocation: $(cat "$T/third")"
stop $away
[ -z "$CONTROL" ] || rm -rf "${T:?}/$one"
start C "$away $one" --nodes 3
play fourth a; cat "$T/fourth"; op list
[ "$(restored fourth)" = 20 ] || exit 1
