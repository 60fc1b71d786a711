# A proxy's web page was taken for the bucket's answer

Script: `test/privileged/stalls/maintenance-page-believed.sh`. A model had seen the reads go wrong once. Another repeated that, and found the same for writes.

**How it showed.** A proxy answered two writes with 200 and a page about maintenance. The checkpoint was called durable, though its manifest never reached the bucket. When it answered reads so, a restore called a good bundle corrupt.

**Cause.** Any status of success counted as the bucket's.

**Fix.** Every request passes one place, which fails a success that has a body of `text/html` and no `X-Amz-Request-Id`. It is then tried again, as in any outage.
To demand that header of every answer was not built, since it might refuse a server that works today. [A later fix](maintenance-text-believed.md) covers other types.

**Test.** The script, which failed before the fix.

**Cost.** None.
