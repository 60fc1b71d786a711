#!/bin/bash
# A firewall drops all datagrams between nodes. Racks of 3, 5 and 4 nodes work, and one of 5 has the spares. The first then loses a third of its packets.
# Wrong: the loss is never found. Saves all but stop until the rack has held up several checkpoints.
# Right (faults.md): the rack is called sick for its loss, and the job goes on with spares. With CONTROL=1 there is no firewall.
# Takes about 160 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
control || nft "add rule ip t in meta l4proto udp drop" || no_setup "nft"
build_rank; : >log
cluster up --rack-sizes 3,5,4,5 --plain-store --binary "$T/racked" --restore-wait 30s
control || sleep 130 # a quiet peer was called ever more rarely: after 128 s, and next after 256
KB=512 OPTIONAL=1 "$K" run --dir "$T/k" --spares 5 -- ./rank upto1000000 >log 2>&1 &
saves 10 120 || no_setup "nothing is saved: $(tail -n 3 log)"
lose 0 33
is_blamed() { grep -rqs --include='*log' 'rack0 loses packets' k || ! sleep 0.5; }
within 110 is_blamed && saves 10 110 && right "the rack was blamed, and the job saves"
tell
wrong "the loss was not found, or the job does not save"
