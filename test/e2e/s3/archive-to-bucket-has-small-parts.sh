#!/bin/bash
# A node's bundle of 750 MiB is archived to a bucket. S3 takes at most 10,000 parts for an object, so the part's size sets the largest bundle.
# Wrong: the parts have 6 MiB whatever the bundle's size. So a node with over 63 GB, which the job itself can drain to a bucket, can never be archived to one.
# Right (s3.md): a bundle of over 700 MB goes in parts of 16 MiB. With CONTROL=1 the job drains to the bucket itself.
# Writes about 2 GB.
. "$(dirname "$0")/../../lib/lib.sh" minio
build_rank
start_minio
bucket=$S
control || S=$T/scratch
new_store
KB=768000 timeout -k 10 200 "$K" run --store "$S" --agent "--dir $T/disk --socket $T/agent.sock" -- ./rank p1 >log 2>&1 || no_setup "$(cat log)"
rm -r disk
control || op archive "$bucket" 2>said || no_setup "$(cat said)"
read -r parts bytes < <(s3_request GET 'bucket?list-type=2' | sed 's/<Contents>/\n/g' | sed -n 's/.*\.bundle<.*<ETag>[^<]*-\([0-9]*\)[^<]*<\/ETag><Size>\([0-9]*\)<.*/\1 \2/p')
[ -n "$bytes" ] || no_setup "no bundle in the bucket"
((bytes / parts > 15 << 20)) || wrong "$bytes bytes went in $parts parts, so 10,000 of them hold only $((bytes / (parts - 1) / 100000)) GB"
right "$bytes bytes went in $parts parts"
