#!/bin/bash
# A saved checkpoint has two copies, and one has a flipped byte. `kedge verify` finds it while the other's node is paused, so it
# cannot be mended yet. The allocation ends, and the next one has the same nodes, all well. Kedge now counts two good copies, says
# that the checkpoint survives a rack, and mends nothing. The loss of one rack then loses it.
# Right (promise 1): damage that was found is mended once a good copy is in reach, and the checkpoint survives one rack.
# CONTROL=1: the paused node goes on before the allocation ends.
. "$(dirname "$0")/../../lib/lib.sh" local
export KEDGE_SOCKET=$T/own.sock
build_rank; export KB=2048 NOWAIT=1 OPTIONAL=1
rank() { KEDGE_RUN=$1 KEDGE_RANK=0 KEDGE_SIZE=1 KB=16384 timeout 110 "$K" local exec --dir "$T/k" --rotate "${AT:-0}" -- ./rank "${@:2}"; }
up() { cluster up --nodes 5 --racks 5 --restore-wait 3s -- --drain-rate 10kB/s; }; up
rank a 1 saved || no_setup "the first run failed"; sleep 1
bad=$(ls k/node[1-4]/*/bundles/*.bundle | head -1); holder=$(cut -d/ -f2 <<< "$bad"); [ -n "$holder" ] || no_setup "no partner's copy"
printf 'rot!' | dd of="$bad" bs=1 seek=8000000 conv=notrunc status=none
cluster freeze node0; sleep 4
on kedge verify --timeout 110s 2>&1 | tee verify.log
grep -q 'damaged copy' k/logs/$holder.log || on kedge events | grep -q '"kind":"damage"' || no_setup "verify found no damage"
[ -n "$CONTROL" ] && { cluster thaw node0; sleep 15; }
cluster kill all; cluster down; up; sleep 20
on kedge status | head -4 | tee status; on kedge list
cluster kill --wipe node0; sleep 3
out=$(AT=$(( ${holder#node} % 4 + 1 )) rank b 2>&1 | tail -1)
[[ $out = *"restored step 1 "* ]] && right "the checkpoint survived the loss of a rack"
wrong "status said '$(sed -n 's/.*if a rack dies now: *//p' status)', and after one rack died the restore gives: ${out:0:200}"
