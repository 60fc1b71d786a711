#!/bin/bash
# An ensemble has no spare left, and a node of one member kills its rank at every launch.
# Wrong: the member is launched 30 times on that node, whatever --max-failures says.
# Right (bad-nodes.md): it stops after a few launches. With CONTROL=1 the job is in no ensemble.
# Takes about 35 s.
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
ensemble=(--ensemble "$T/place"); ! control || ensemble=()
env -C one kedge run "${ensemble[@]}" --hosts a1,b1 --shell ssh --ranks 2 --store checkpoints --agent "--topology $T/racks.txt" -- "$T/rank" >>one/log 2>&1 &
job=$!
soon "it did not save" said one 'saved step 1'
cp socket1 bad-socket; kill -BUS "$(cat pid1)"
is_settled() { said one ' launch 7:' || ! kill -0 $job 2>/dev/null; }
soon "it neither ends nor is launched again" is_settled
! said one ' launch 7:' || fails "the member is launched on the bad node again and again"
wait $job; status=$?
[[ $status = 7[05] ]] || fails "status $status"
right "the member has stopped, with status $status"
