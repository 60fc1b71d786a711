#!/bin/bash
# The `kedge run` of an ensemble's member is cut off from all of its own hosts, which refuse it at once. They still reach the store, and renew their lease every 5 s.
# Wrong: it looks at the lease for only 3 s, takes them for dead, and starts agents on spares, which the old ones keep out of the store.
# Right (ensemble.md: "it waits for them"): it claims no spare. Three members start at different moments. With CONTROL=1 none is.
# Needs: nftables.
# Takes about 35 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network members
imitate_hosts
mv bin/ssh bin/powered-ssh
# A member's launcher has a group of its own, by which its packets are known.
printf '%s\n' '#!/bin/sh' '[ ! -e "$T/$1.cut" ] || exit 255' 'exec setpriv --regid 0 --keep-groups powered-ssh "$@"' >bin/ssh; chmod +x bin/ssh
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }" || no_setup nft
cut_off() {
  soon "$1 did not save" said "$1" 'saved step 1'
  control || { for host in $(nodes_of "$1"); do touch "$host.cut"; done; nft "add rule inet t out meta skgid $2 meta l4proto tcp reject with tcp reset"; }
}
new_members 1 m1 m2 m3; cuts=()
for m in 1 2 3; do
  env -C m$m setpriv --regid 500$m --keep-groups kedge run --ensemble "$T/place$m" --hosts "a$m,b$m,a$((m + 3)),b$((m + 3))" --spares 2 --shell ssh --ranks 2 --store checkpoints \
    --agent "--topology $T/racks.txt" -- "$T/model" $m 3 >>m$m/log 2>&1 &
  cut_off m$m 500$m & cuts+=($!)
  sleep 1.67 # so that one look falls between two renewals
done
wait "${cuts[@]}"
control && right "nothing was cut"
has_decided() { local m; for m in m1 m2 m3; do said $m 'so it waits for them|claimed' || return; done; }
soon "a member has not looked at its nodes" has_decided
! grep -q claimed m?/log || fails "a member has given up nodes that still hold its store"
right "each member waits for its nodes"
