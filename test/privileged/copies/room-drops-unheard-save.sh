#!/bin/bash
# 32 nodes in four racks save steps 13 to 20, and the allocation ends before their drain. The second allocation gets only nodes that did not keep the
# commit record. It restores step 10, finds its disks too full for a checkpoint, and ends with nothing saved. The third has all 32 nodes again.
# Wrong: the second has given step 20 up for room that saved nothing. No node or disk has failed, and yet the job goes on from step 10.
# Right: the third restores step 20, or whatever the second did save.
# With CONTROL=1 the second makes no checkpoint call.
. "$(dirname "$0")/../../lib/lib.sh" agents
export KB=512 GOMAXPROCS=2
start() { local n; for n in $1; do agent "$n" "r$((${n#n} % 4))" "${@:2}"; done; }
all=$(echo n{10..41})
start "$(echo n{10..25})" A --keep 8 --drain-rate 2MB/s; up 16
start "$(echo n{26..41})" A --keep 8 --drain-rate 2MB/s; up 32
play first "$all" 10 durable {13..20} || no_setup "the first run: $(tail -3 "$T/first")"
id=$(saved_id first 20)
await holds status "not any(c['bundles_unsynced'] for c in j['checkpoints'])"
stop $all
[ -z "$(find "$S" -name "manifest-$id")" ] || no_setup "step 20 has drained"
some=(); for n in $all; do has_record "$id" "$n" || some+=("$n"); done
((${#some[@]} > 3)) || right "nearly every node keeps the record"
start "${some[*]}" B --nodes ${#some[@]} --disk 9MiB --drain-rate 100KB/s; up ${#some[@]}
places=(); for i in {0..31}; do places+=("${some[i % ${#some[@]}]}"); done
calls=(t11 sleep6 t11 sleep6 t11 sleep6 t11); ! control || calls=()
TRY=4 launch second "${places[*]}" "${calls[@]}" "touch$T/over" "await$T/never"
# The allocation ends between two calls, once room has been made.
made_room() { [ -e "$T/over" ] || { op events | grep -q '"lost"' && sleep 2; }; }
await made_room; op events | grep -v -e node-up -e '"run"' | cut -c1-330
stop "${some[@]}"; crash; grep '^rank 0' "$T/second"
due=$(sed -n 's/^rank 0 saved step \([0-9]*\).*/\1/p' "$T/second" | tail -n 1)
start "$all" C --nodes 32; up 32
play third "$all"; op list
[ "$(restored third)" = "${due:-20}" ] || wrong "step ${due:-20} is the newest that was ever saved, and all nodes are back, but the restore took step $(restored third)"
right "the restore took step $(restored third)"
