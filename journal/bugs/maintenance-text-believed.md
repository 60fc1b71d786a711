# A proxy's notice in plain text is taken for a bucket's answer, and an unwritten checkpoint is called durable

Script: `test/privileged/stalls/maintenance-text-believed.sh`.

**Found by** a model that tested a fix.

The class is LOSS. The trigger is unusual: a proxy answers writes with status 200 and a notice that is not `text/html`.

Promise 2 says that a durable checkpoint is whole in the store, with its manifest.

It is maintenance-page-believed with the type `text/plain`. Both writes of the manifest get the notice, and step 10 is called durable. A new allocation then finds the newest durable checkpoint lost, and cannot resume.

The cause is `refusePage` in internal/store/bucket_call.go, which refuses only an answer whose type begins with `text/html`.

It is no regression. The fix in 0dd116b4 does not cover it.

A small fix is to refuse any answer of success to a plain PUT that has a body and no `X-Amz-Request-Id`, whatever its type, since a bucket answers those with no body.

**Fix.** None has been tried yet, and the script is expected to fail.
