# A second of 503 failed an export or a verify

Script: `test/privileged/stalls/s3-slowdown-fails-export.sh`. A model saw it on the real programs, and another made it repeat.

**How it showed.** With no agents, both commands gave status 8 after one second of SlowDown. An export may have run for an hour by then. An answer that broke off was already taken up again.

**Cause.** A request gets five tries in under a second, since agents have their own ways to wait. These commands have none.

**Fix.** They give each request ten tries, over about 13 s, once the bucket has answered at all.

**Cost.** If the server dies during one of them, the error comes that much later, and for a verify that is for each file.
