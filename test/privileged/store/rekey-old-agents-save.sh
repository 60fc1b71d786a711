#!/bin/bash
# A job's agents lose their way to its bucket. The operator takes them for gone, and runs `kedge rekey` and a new allocation, which can reach them.
# Wrong: the new cluster lacks the old key, and cannot tell them. Their replaced run goes on being told of saves that can never be restored.
# Right (promises 5 and 9): no save is reported to the old run.
# CONTROL=1 leaves `kedge rekey` out.
. "$(dirname "$0")/../../lib/lib.sh" own-network gateway agents
start_minio; gateway g; AWS_ENDPOINT_URL=$(cat g.url)
new_store; store_made=1
as=(setpriv --regid 7000 --clear-groups)
for n in 0 1 2; do agent old$n r$n old --nodes 3 --restore-wait 3s; done
as=(); up 3
GO_ON=1 WAIT=60 TRY=10 KEDGE_REQUIRED_TIMEOUT=10 launch first old0 1 durable awaitreplaced r2 sleep3 r3 sleep3 r4; first=${job[0]}
await said first "durable step 1"
nft "add table inet t; add chain inet t out { type filter hook output priority 0; }; add rule inet t out meta skgid 7000 tcp dport ${AWS_ENDPOINT_URL##*:} drop" || no_setup "nft"
control || { export KEDGE_KEY_FILE=$T/new-key.pem; op rekey || right "rekey is refused"; }
for n in 0 1 2; do agent new$n r$n new --nodes 3 --restore-wait 3s; done
within 60 test -S new0.sock && play second new0 100 durable || right "the new allocation is refused: $(tail -n 1 new0.log)"
sleep 5; touch replaced; wait "$first"; cat first
said first "saved step [2-4]" || right "the replaced run was told of no save"
wrong "after $(grep -o 'durable step.*' second), the replaced run was told: $(grep -o 'saved step [2-4].*' first | xargs)"
