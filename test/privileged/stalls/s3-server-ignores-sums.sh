#!/bin/bash
# A gateway before the bucket drops the sums of all writes. A byte changes on the way there, once each in a small bundle, a manifest and a large bundle's part.
# Wrong: the checkpoints are called durable, though the bucket has other bytes.
# Right (promise 2): they are whole in the store. With CONTROL=1 no byte changes.
. "$(dirname "$0")/../../lib/lib.sh" agents
need ruled
s3_request PUT "bucket?policy=" -d '{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*","Action":"s3:*","Resource":["arn:aws:s3:::bucket","arn:aws:s3:::bucket/*"]}]}' ||
  no_setup "the gateway has no access of its own"
touch g.lax
for n in 0 1; do agent n$n r$n A --nodes 2; done; up 2
control || rules 'garble 1 ^PUT .*\.bundle$' 'garble 1 ^PUT .*partNumber=2&' 'garble 1 ^PUT .*manifest'
KB=512 as_rank 0 2 first ./rank 1 durable >small 2>&1 &
KB=40000 as_rank 1 2 first ./rank 1 durable >large 2>&1 && wait $! || no_setup "$(cat small large)"
stop n0 n1
control || [ "$(grep -c ^garble g.log)" = 3 ] || no_setup "$(grep ^garble g.log)"
op verify || wrong "a checkpoint that was called durable is damaged"
right "the checkpoint is whole"
