#!/bin/bash
# 22 nodes save step 20; the store has only step 10. The next allocation has the two holders of one shard, which keep no commit record, and
# two new nodes. Its job resumes from step 10, and takes step 11 while the store is down, so step 11 is never reported saved.
# The third allocation has the first one's 22 nodes again, with their disks.
# Wrong: the second leader counts step 11 as the job's save, though it withholds it, and has the two nodes delete their copies of step 20.
#   The restore takes step 10.
# Right (promises 4 and 11; operate.md: such copies "stay until the job saves"): step 20 is restored.
# With CONTROL=1 the second allocation's job takes no checkpoint.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=128 GOMAXPROCS=2
start() { local n; for n in $2; do agent "$n" "r$((${n:1} % 2))" "$1" --restore-wait 3s "${@:3}"; done; }
keepers=$(seq -f n%g 10 25 | xargs) others="n26 n27 n28 n29 n30 n31"
start A "$keepers" --drain-rate 600KB/s; up 16 # the first 16 to join keep the records
start A "$others" --drain-rate 600KB/s; up 22
read -ra all <<<"$keepers $others"
play first "${all[*]}" 10 durable 20 sleep0.5 || no_setup "the first run: $(cat "$T/first")"
stop "${!pid[@]}"
[ -z "$(find "$S" -name "manifest-$(saved_id first 20)")" ] || no_setup "step 20 has drained"
# Two nodes that have no record of step 20, and the only copies of one of its bundles.
bundles() { find "$@" -name '*.bundle' -printf '%f\n' | cut -c1-16 | sort -u; }
bundles "$T"/n?? "$S" >"$T/earlier"
two=
for b in $(comm -23 <(bundles "$T"/n??) <(bundles "$S")); do
    holders=$(for n in "${all[@]}"; do [ -z "$(find "$T/$n" -name "$b-*.bundle")" ] || echo "$n"; done | xargs)
    [ -n "$(for n in $holders; do find "$T/$n" -name "$(saved_id first 20).record"; done)" ] || [[ $holders != *" "* ]] || { two=$holders; break; }
done
[ -n "$two" ] || no_setup "every bundle has a holder that keeps the record, or is in the store"
read -ra small <<<"$two n40 n41"
start B "${small[*]}" --nodes ${#small[@]}; up ${#small[@]}
ranks=(); for i in {0..21}; do ranks+=("${small[i % ${#small[@]}]}"); done
steps=(11); [ -z "$CONTROL" ] || steps=(sleep60)
launch second "${ranks[*]}" "await$T/down" "${steps[@]}"
within 120 said second "restored step 10" || no_setup "the second run: $(cat "$T/second")"
mv "$S" "$T/away"; touch "$T/down"
gone() { [ -z "$(find "$T"/n?? -name "$b-*.bundle")" ]; }
within 12 gone && echo "the copies of bundle $b were deleted" # those of an unknown run are dropped after 5 s
said second "saved step 11" && no_setup "step 11 was reported saved"
crash; stop "${!pid[@]}"; mv "$T/away" "$S"
# A restore may take step 11 if it is whole, as when slow copies were made again on the two old nodes. So those lose one bundle of it.
if ! control && [ -z "$(comm -23 <(bundles "$T"/n4[01]) <(bundles "$T"/n[123]? "$S"))" ]; then
    eleven=$(comm -23 <(bundles "$T"/n4[01]) "$T/earlier" | head -1)
    [ -n "$eleven" ] || no_setup "the new nodes have nothing of step 11"
    find "$T"/n[123]? -name "$eleven*.bundle" -delete
fi
start C "${all[*]}" --nodes 22; up 22
play third "${all[*]}" || no_setup "the third run: $(cat "$T/third")"
op list
echo "step 20 was saved, nothing has been reported saved since, all of its nodes are back with their disks, and the restore took step $(restored third)"
[ "$(restored third)" = 20 ] || exit 1
