#!/bin/bash
# A site's agents have a fixed --listen port. One job has ended, and another job, with a store of its own, now runs on its nodes.
# Wrong: `kedge rekey` of the first store says that "agents are still using the store", for as long as anything listens on that port.
# Right: it replaces the key, as in 0.5.0.
# With CONTROL=1 the second job has other ports.
. "$(dirname "$0")/../../lib/lib.sh" own-network minio agents
start_minio
for n in 0 1; do agent n$n r$n one --nodes 2 --listen 127.0.0.1:74${n}0; done; up 2
play first "n0 n1" 10 durable || no_setup "$(cat first)"
stop n0 n1
ports=74; ! control || ports=75
S=s3://bucket/other; new_store
for n in 0 1; do agent n$n r$n two --nodes 2 --listen 127.0.0.1:$ports${n}0; done; up 2
S=s3://bucket/job KEDGE_KEY_FILE=$T/new-key.pem
op rekey >said 2>&1 || wrong "no agent uses the store, but: $(cat said)"
right "the key is replaced"
