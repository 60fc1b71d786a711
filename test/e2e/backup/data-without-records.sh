#!/bin/bash
# 20 nodes in four racks, of which only 16 keep commit records. The job's ranks are on the other four. Step 20 is saved, and the
# allocation ends before its drain. The next allocation is those four nodes, whose disks have every shard of step 20.
# Wrong: the restore takes step 10 without a word, and then the only copies of step 20 are deleted.
# Right (promise 4: "the newest checkpoint that is whole and can be reached"): it takes step 20.
# With CONTROL=1 the next allocation also has one node that kept the record.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=256
for i in $(seq 10 25); do agent "n$i" "r$((i % 4))" A --drain-rate 200KB/s; done; up 16
for i in 26 27 28 29; do agent "n$i" "r$((i % 4))" A --drain-rate 200KB/s; done; up 20
ranks="n26 n27 n28 n29"
play first "$ranks" 10 durable 20 || no_setup "the first run: $(cat "$T/first")"
stop "${!pid[@]}"
[ -z "$(find "$S" -name "manifest-$(saved_id first 20)")" ] || no_setup "step 20 has drained"
next=(26 27 28 29); [ -z "$CONTROL" ] || next+=(10)
for i in "${next[@]}"; do agent "n$i" "r$((i % 4))" B --nodes ${#next[@]}; done; up ${#next[@]}
play second "$ranks" || no_setup "the second run: $(cat "$T/second")"
op list
echo "the restore took step $(restored second)"
[ "$(restored second)" = 20 ] || exit 1
