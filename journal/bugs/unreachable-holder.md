# A restore did not fall back from a holder that it could not reach

Script: `unreachable-holder`. A model that checked recorded histories found it.

**How it showed.** A checkpoint's owner died, and its partner's data port was cut off while its control link worked. Every restore chose that checkpoint and failed, though an older one was whole in the store.

**Cause.** The leader counted a copy as within reach if its node had a session, and remembered nothing of a round that failed.

**Fix.** After a restore has failed for want of a source, the next choice starts with a trial. For each bundle that the store lacks, the node that would read it asks for its index and up to four chunks. A checkpoint with a bundle that
does not come within the restore wait is left out, as if its holders were down. All candidates are tried at once, since the same node usually holds the one before. The trials end when one leaves nothing out.

Remembering the bundle that had failed was the first idea. It would give up the newest checkpoint of an operator who mends the link and tries again, which the error tells them to do.

The first trial read only the index. A model that tested it showed, with `holder-passes-trial`, that a link which loses large packets passes that.

**Tests.** The scripts, and `TestARestoreFallsBackOnlyFromHoldersThatAreStillOutOfReach`.

**Cost.** The first restore still fails, because its ranks have been told the step and may have some of the bytes. The next waits once more before it falls back. A new leader has to see one fail again.
