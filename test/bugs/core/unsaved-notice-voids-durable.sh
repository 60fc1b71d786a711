#!/bin/bash
# shellcheck disable=SC2317,SC2154,SC2086 # `within` calls functions, lib.sh sets variables, and lists of nodes are split
# Step 20 is saved, and its two holders go down. The job resumes from step 10, and takes step 11 while the store is down, so that is never
# reported saved. The next allocation has step 20's holders: it restores step 20, which becomes durable. The third has them and one more old node.
# Wrong: that node brings word that step 11 passed step 20 over. Every restore then fails, though step 20 is durable and whole.
# Right (promise 9, "old state cannot mislead the job"; a checkpoint is passed over only "once that run has saved"): the job resumes from step 20.
# With CONTROL=1 the one more node has an empty disk.
# shellcheck source-path=SCRIPTDIR source=../core/lib.sh disable=SC1091
. "$(dirname "$0")/../core/lib.sh"
export KB=1024
start() { local n; for n in $2; do agent $n r$n $1 --restore-wait 2s "${@:3}"; done; up "$(wc -w <<<$2)"; }
holders() { echo "$1" "$(ask status "[n['partners'][0] for n in j['nodes'] if n['hello']['name'] == '$1'][0]")"; }
start A "a b c d e f g h" --drain-rate 300KB/s
launch first a 10 durable "mark$d/ten" "await$d/go" 20
within 60 test -e "$d/ten" || nope "step 10: $(cat "$d/first")"
away=$(holders a); touch "$d/go"; ended || nope "step 20: $(cat "$d/first")"
stop $away; up 6
[ -z "$(find "$store" -name "manifest-$(id_of first 20)")" ] || nope "step 20 has drained"
left=("${!pid[@]}")
launch second "${left[0]}" "mark$d/restored" "await$d/down" 11
within 60 test -e "$d/restored" && [ "$(restored second)" = 10 ] || nope "no fall back: $(cat "$d/second")"
mv "$store" "$d/away"; touch "$d/down"
witness() { for one in "${left[@]}"; do [ -n "$(find "$d/$one" -name gaps)" ] && ! grep -qsr run "$d/$one"/*/bundles && return; done; false; }
within 5 witness || one=new # no node need keep a notice
said second "saved step 11" && nope "step 11 was reported saved"
crash; stop "${!pid[@]}"; mv "$d/away" "$store"
start B "$away" --nodes 2
run third a && [ "$(restored third)" = 20 ] && op drain --wait || nope "the second allocation: $(cat "$d/third")"
stop $away
[ -z "$CONTROL" ] || rm -rf "${d:?}/$one"
start C "$away $one" --nodes 3
run fourth a; cat "$d/fourth"; op list
[ "$(restored fourth)" = 20 ] || exit 1
