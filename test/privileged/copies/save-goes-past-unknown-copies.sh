#!/bin/bash
# As in room-drops-unheard-save, an allocation's disks are full of copies whose record is on other nodes.
# Right (promise 7): its first save goes through the store, and nothing is given up before that.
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
start "${some[*]}" B --nodes ${#some[@]} --disk 9MiB; up ${#some[@]}
places=(); for i in {0..31}; do places+=("${some[i % ${#some[@]}]}"); done
TRY=100 play second "${places[*]}" r11 durable || no_setup "$(tail -3 "$T/second")"
said second "saved step 11" || wrong "the job cannot save: $(grep -m1 missed "$T/second")"
op events | grep 'saved through the store' || no_setup "the disks had room"
! op events | grep '"lost"' || wrong "copies were given up before the save"
right "the job saved first"
