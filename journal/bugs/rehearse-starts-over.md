# A program that never read its restart files was called exact

Scripts: rehearse-starts-over and rehearse-dated-set. Models that tested the launcher and the known limits found them.

**How it showed.** A watched program began at step 0 in every launch. It passed if it was resumed from its first set, or if its set was left out with `--ignore`.

**Cause.** The only sign of starting over was that an earlier set was written again. In these cases there is none, or it cannot be recognized.

**Fix.** EXACT needs the watchers' record to say that a restored file was read. The exception is a resume from a later set with a step or a time, where `kedge run` itself refuses an earlier set.

**Tests.** `TestExactNeedsEachFact`, and the scripts, which fail on 0.3.0. **Cost.** None.

**What remains.** A script that reads the restored files only to copy them counts as reading them.
