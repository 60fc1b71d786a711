# One answer that stalled kept `kedge export` waiting for ever

Script: `test/privileged/stalls/s3-lost-answer-hangs-export.sh`. A model found it in 0.5.0.

**How it showed.** A gateway sent half of an answer, and an export of 20 MB still waited after 130 s.

**Cause.** A read had no limit, and no second try.

**Fix.** A read that falls silent or breaks off goes on from its last byte, if the object has not been written again meanwhile.

**Test.** The script, which fails on 0.5.0.

**Cost.** A timer is set for each read of an answer.

**Elsewhere.** Restores and `kedge verify` use the same reader. See [a limit on a request's silence](../silent-requests.md).
