#!/bin/bash
# 20 nodes in five racks, of which four are spares, and a store that lags. One working node dies. The spare in its rack answers the leader,
# but its link for copies is down for a while. Every shard of the newest checkpoint is on healthy nodes, and the three other spares can read it.
# Wrong: `kedge run` keeps that spare. Its failed read is taken for the checkpoint's fault, so the job goes back to the durable step, and
#   its next save passes the saved one over for good.
# Right (promises 1 and 4): the job resumes from step 20, or stops without saving.
# With CONTROL=1 the spare's link is up.
# Takes about 90 s.
. "$(dirname "$0")/../../lib/lib.sh" own-network local
need racks
build_rank
echo "node16 9" >zones
cluster up --rack-sizes 4,4,4,5,3 --plain-store --binary "$T/racked" --restore-wait 4s -- --drain-rate 25KB/s
cat >model <<END
#!/bin/bash
[ ! -e "$T/saved" ] || exec "$T/rank" t+1 t+2 t+3 t+4 "await$T/never"
exec "$T/rank" 20 "touch$T/saved" "await$T/never"
END
chmod +x model
export KB=64
"$K" run --dir "$T/k" --spares 4 -- "$T/rank" 10 >log 2>&1 || no_setup "the first run: $(tail -3 log)"
"$K" run --dir "$T/k" --spares 4 -- ./model >log 2>&1 &
ports=$(ask status "','.join(n['hello']['data_address'].split(':')[-1] for n in j['nodes'])")
control || drop "$(leaving 9), $(entering 9)" "tcp dport { $ports }"
await has_saved 20; await test -e saved
cluster kill node15
has_restored() { (($(grep -c '^rank 0 restored' log) > 1)) || ! sleep 0.3; }
within 80 has_restored; mend
has_resumed() { [ "$(newest_saved)" != 20 ] || ! sleep 0.3; }
within 30 has_resumed; resumed=$?
grep -E '^(kedge|rank 0)' log | cut -c1-260; op list
((resumed == 0)) || right "the job has saved nothing over step 20"
(($(newest_saved) > 20)) || wrong "step 20 was saved and is whole on healthy nodes, but the job went on from step 10"
right "the job went on from step 20"
