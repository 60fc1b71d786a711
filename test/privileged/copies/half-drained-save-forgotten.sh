#!/bin/bash
# 32 nodes in four racks, of which 16 keep commit records. The ranks are on the others. Step 20 is pinned, and the allocation ends in the middle
# of its drain. The next gets 15 of the 16 working nodes. The one shard that their disks lack is in the store already, so step 20 is whole.
# Wrong: the missing node held the first bundle, and with it the only record outside the keepers. The drain has written no record either.
#   The restore takes step 10 without a word, and the pin never reaches the store.
# Right (promise 4; the brief: the newest usable checkpoint may mix tiers): the restore takes step 20.
# With CONTROL=1 the next allocation also has one keeper.
. "$(dirname "$0")/../../lib/lib.sh" agents
export GOMAXPROCS=2
start() { local n; for n in $1; do agent "$n" "r$((${n#n} % 4))" "${@:2}"; done; }
mv rank sized; printf '#!/bin/bash\nKB=$((KEDGE_RANK ? 64 : 96)) exec %s/sized "$@"\n' "$T" >rank; chmod +x rank # rank 0's bundle comes first
start "$(echo n{10..25})" A --drain-rate 150KB/s --store-slots 1; up 16
start "$(echo n{26..41})" A --drain-rate 150KB/s --store-slots 1; up 32
play first "$(echo n{26..41})" 10 durable p20 || no_setup "the first run: $(tail -3 "$T/first")"
id=$(saved_id first 20)
first_is_drained() { find "$S"/checkpoints/"$id"-* -name '*.bundle' -size +90k | grep -q .; }
await first_is_drained
stop "${!pid[@]}"
echo "the store has $(find "$S"/checkpoints/"$id"-* -name '*.bundle' | wc -l) of 16 bundles"
[ -z "$(find "$S" -name "manifest-$id")" ] || { echo "the first bundle happened to be drained last"; cd /; bash "$HERE/${0##*/}"; exit; }
next=(n{27..42}); ! control || next+=(n10)
start "${next[*]}" B --nodes ${#next[@]}; up ${#next[@]}
play second "n42 $(echo n{27..41})" +1 durable || right "the restore refuses: $(head -1 "$T/second")"
op drain --wait --timeout 10s; op list; op events | grep '"restore"'
[ "$(restored second)" = 20 ] || wrong "every shard of the pinned step 20 is on these nodes or in the store, but the restore took step $(restored second)"
right "the restore took step 20"
