# The store has step 100, and only the nodes have steps 200 and 300. The model fails on step 300, so --fall-back must drain step 200.
# The script defines spoil, which keeps the store from taking that.
need pair served
cluster up --nodes 2 --racks 2 --store-rate 100MB/s
cat >model.sh <<'M'
[ "$KEDGE_LAUNCH" != 1 ] || { ./rank 100 durable touchdrained awaitspoiled 200 saved 300 saved; exit 1; }
said=$(./rank); status=$?; echo "$said"
[ $status = 0 ] && [[ $said != *"step 300"* ]]
M
timeout -k 5 200 "$K" run --dir k --ranks 2 --max-failures 1 --fall-back 1 -- bash model.sh >log 2>&1 & run=$!
await test -e drained
cluster kill store; server=; spoil; touch spoiled
within 120 grep -q 'going back to .*step 200' log || wrong "it does not go back: $(cat log)"
control || sleep "${LASTS:-15}" # longer than any one try at the store
! grep -q 'restored step [12]00' log || wrong "the job went on before the store had the rollback: $(cat log)"
[ -z "$server" ] || { kill -9 "$server"; wait "$server" 2>/dev/null; }
serve_for_cluster
wait $run; status=$?; cat log; op list
[ $status = 0 ] && grep -q 'restored step 200' log || wrong "the job did not resume from step 200 once the store worked: status $status"
holds list "[c for c in j if c['step'] == 300 and c.get('pinned') and c['state'] == 'durable']" || wrong "step 300 is not a durable pin"
right "the job resumed from step 200"
