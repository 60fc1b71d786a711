# A job under `kedge run` on racks 0 to 2 of two nodes each, with node6 and node7 as spares in a fourth. Needs own-network.
need local
ip link set lo up || no_setup "ip"
build counter.c

# Each rack's agents get a group, by which a connection is marked with the racks at its ends.
cat >"$T/grouped" <<END
#!/bin/bash
[[ " \$* " =~ " --domain rack"([0-9]) ]] && exec setpriv --regid \$((7000 + BASH_REMATCH[1])) --clear-groups "$K" "\$@"
exec "$K" "\$@"
END
chmod +x "$T/grouped"
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }; add chain inet t in { type filter hook input priority 0; }" || no_setup "nft"
for rack in 0 1 2 3; do nft "add rule inet t out meta skgid $((7000 + rack)) ct mark set ct mark or $((1 << rack))" || no_setup "nft"; done

# lose RACK PERCENT: drops that share of the packets between a rack and the others.
lose() { nft "add rule inet t in ct mark and $((1 << $1)) != 0 ct mark and $((15 ^ 1 << $1)) != 0 numgen random mod 100 <= $(($2 - 1)) drop" || no_setup "nft"; }
# saves_on: waits for three more saves.
saves_on() {
  local newest="max(c['id'] for c in j['checkpoints'])"
  within 120 ask status "$newest" >"$T/newest" && within 120 holds status "$newest >= $(cat "$T/newest") + 3"
}

cluster up --rack-sizes 2,2,2 --spares 2 --plain-store --binary "$T/grouped"
EVERY=10 "$K" run --dir "$T/k" --spares 2 --ranks 6 -- ./model 100000 >"$T/log" 2>&1 &
saves_on || no_setup "nothing is saved: $(tail -3 "$T/log")"
