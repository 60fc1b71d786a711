# One unanswered request kept `kedge run` waiting for ever

Script: `test/privileged/stalls/s3-lost-answer-hangs-run.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** On one machine, one unanswered GET leaves `kedge run` silent past `--deadline` and `--node-wait`. One SIGTERM does not end it.

**Cause,** by the finder's reading. launch/alone.go:40 reads with no limit. By reading, member.go:116, reserve.go:207 and outputs.go:82 make the same call; their limits were not checked. See [s3-lost-answer-misses-deadline](s3-lost-answer-misses-deadline.md).

**Fix.** Each request to a bucket is ended after 10 s without a byte, and is tried again on a new connection with twice that limit.

**Test.** The script, which fails on 0.5.0.

**Cost.** A timer for each request.

**Elsewhere.** The limit is in the transport, so it covers every caller. See [A limit on a request's silence](../silent-requests.md).
