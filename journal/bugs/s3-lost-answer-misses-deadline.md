# One unanswered write kept everything from becoming durable for two minutes

Script: `test/privileged/stalls/s3-lost-answer-misses-deadline.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One PUT is never answered, and all others are. Nothing becomes durable for the rest of the job: it stops at step 538, with step 30 durable. The margin of a long allocation (2 minutes) would mostly cover one such stall.

**Cause,** by the finder's reading. No request has a limit of its own (store/bucket_call.go:31), so the leader waits out `StoreWork`, 2 minutes (control/timing, line 149).

**Fix.** Each request to a bucket is ended after 10 s without a byte, and is tried again on a new connection with twice that limit.

**Test.** The script, which fails on 0.5.0.

**Cost.** A write that takes over 10 s is sent again.

**Elsewhere.** See [A limit on a request's silence](../silent-requests.md).
