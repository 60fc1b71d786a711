#!/bin/bash
# MinIO counts a bucket's use late, so a job's pins take it far over its quota. The operator then unpins one, as the error advises.
# Wrong: the bucket takes no log entry, so the unpin fails. Nothing but a higher quota helps.
# Right: the unpin frees its room. With CONTROL=1 the quota is raised first.
. "$(dirname "$0")/../../lib/lib.sh" agents minio
MINIO_SCANNER_SPEED=fastest start_minio
quota() { s3_request PUT "minio/admin/v3/set-bucket-quota?bucket=bucket" -d "{\"quota\":$1,\"size\":$1,\"quotatype\":\"hard\"}" || no_setup "no quota"; }
agent n0 r0 A --nodes 1; up 1
KB=9000 play first n0 p1 durable p2 durable p3 durable || no_setup "$(cat first)"
stop n0
quota 24000000
is_full() { s3_request PUT bucket/probe -d x && { sleep 1; return 1; }; return 0; }
await is_full
! control || quota 100000000
op unpin "$(saved_id first 1)" || wrong "the pin that fills the bucket cannot be removed"
right "it is unpinned"
