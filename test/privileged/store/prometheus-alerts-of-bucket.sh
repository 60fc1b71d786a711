#!/bin/bash
# A job's store is in a real bucket, and a real Prometheus scrapes its dashboard with docs/alerts.yml. The bucket loses a file, and the agents then end.
# Right: the alert for a lost checkpoint fires, and the page and the metrics still tell of the loss with no leader.
. "$(dirname "$0")/../../lib/lib.sh" minio agents dashboard
packages prometheus
start_minio
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
play first "n0 n1" 10 durable 20 durable && op clean || no_setup "$(cat first)"
dashboard; target=${url#http://} own=${minio_address%:*}:9090
cat >prometheus.yml <<END
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [$ROOT/docs/alerts.yml]
scrape_configs: [{job_name: kedge, authorization: {credentials: "${url#*#}"}, static_configs: [{targets: ["${target%%/*}"]}]}]
END
prometheus --config.file prometheus.yml --storage.tsdb.path data --web.listen-address "$own" 2>prometheus.log &
has() { curl -sG --data-urlencode "query=$1" "http://$own/api/v1/query" | grep -q '"value"'; }
await has 'kedge_health{level="ok"} == 1'
! has 'ALERTS{alertname="KedgeCheckpointLost"}' || wrong "the alert fires for a sound job"
file=$(s3_request GET "bucket?prefix=job" | grep -oE "job/checkpoints/$(saved_id first 10)-[0-9]+/00/[0-9a-f]+\.bundle")
s3_request DELETE "bucket/$file" && ! op verify || no_setup "nothing is lost"
within 120 has 'ALERTS{alertname="KedgeCheckpointLost",alertstate="firing"}' || wrong "no alert fires"
logged() { [ "$(logged_as_lost)" = 10 ]; }
await logged
stop n0 n1
within 120 shows 'kept checkpoint lost' && within 120 measures 'kedge_lost_checkpoints 1' || wrong "with no agents, the page says: $(verdict)"
