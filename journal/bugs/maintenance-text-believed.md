# A proxy's notice in plain text was taken for a bucket's answer

Script: `test/privileged/stalls/maintenance-text-believed.sh`.

**Found by** a model that tested a fix.

The class is LOSS. The trigger is unusual: a proxy answers writes with status 200 and a notice that is not `text/html`.

Promise 2 says that a durable checkpoint is whole in the store, with its manifest.

It is maintenance-page-believed with the type `text/plain`. Both writes of the manifest get the notice, and step 10 is called durable. A new allocation then finds the newest durable checkpoint lost, and cannot resume.

The cause is `refusePage` in internal/store/bucket_call.go, which refuses only an answer whose type begins with `text/html`.

It is no regression. The fix in 0dd116b4 does not cover it.

A small fix is to refuse any answer of success to a plain PUT that has a body and no `X-Amz-Request-Id`, whatever its type, since a bucket answers those with no body.

**Fix.** Unless it has `X-Amz-Request-Id`, the answer to a write must have no body, whatever its type. That of a whole object must also have an `ETag`, which refuses an empty 200.
A first version refused plain text for reads too, and a part with no tag. Two cases of `TestMinIO` failed, since their proxies give such answers. So a notice that is not HTML can still make a read look corrupt.

**Test.** The script, which failed before the fix.

**Cost.** A server that sends neither header for a write is now refused. None is known.
