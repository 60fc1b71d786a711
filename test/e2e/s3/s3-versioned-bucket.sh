#!/bin/bash
# A bucket keeps versions, so nothing that Kedge deletes frees room, and each save is slower than the last.
# Wrong: `kedge init` makes a store there, and `kedge doctor` passes it.
# Right (s3.md): both say so. A store that is there already still runs.
# With CONTROL=1 the bucket keeps no versions.
. "$(dirname "$0")/../../lib/lib.sh" agents minio
start_minio
agent n0 r0 A --nodes 1
control || s3_request PUT "bucket?versioning=" -d '<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>' || no_setup "no versioning"
up 1; play first n0 10 durable || wrong "$(cat first)"
"$K" init s3://bucket/other >said 2>&1; status=$?
op doctor --dir "$T/disk" --sample 2MB >>said 2>&1
want="2 2"; ! control || want="0 0"
[ "$status $(grep -c 'keeps versions' said)" = "$want" ] || wrong "init exits with $status: $(cat said)"
right "the bucket is judged by its versioning"
