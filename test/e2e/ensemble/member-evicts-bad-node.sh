#!/bin/bash
# A node of an ensemble's member kills its rank at every launch. The spares have no agents until they are claimed.
# Right: the member claims one, and finishes after two relaunches.
. "$(dirname "$0")/../../lib/lib.sh" members
imitate_hosts
new_members 1 one
cat >rank <<'R'
#!/bin/sh
[ "$KEDGE_SOCKET" != "$(cat "$T/bad-socket" 2>/dev/null)" ] || kill -BUS $$
echo "$KEDGE_SOCKET" >"$T/socket$KEDGE_RANK"; echo $$ >"$T/pid$KEDGE_RANK"
exec "$T/model" 7 3
R
chmod +x rank
env -C one kedge run --ensemble "$T/place" --hosts 'a[1-2],b[1-2]' --shell ssh --spares 2 --ranks 2 \
  --store checkpoints --agent "--topology $T/racks.txt" -- "$T/rank" >>one/log 2>&1 &
job=$!
soon "it did not save" said one 'saved step 1'
bad=$(nodes_of one | cut -d' ' -f2)
cp socket1 bad-socket; kill -BUS "$(cat pid1)"
soon "it was not launched again" said one 'launch 2'
rm one/hold1
wait $job || fails "status $?"
cat one/log
said one "evicting $bad" && ! said one 'launch 4' || fails "$bad was not replaced at once"
right "the member went on on a spare"
