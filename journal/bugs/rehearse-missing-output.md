# An output that had stopped growing counted as equal

Script: rehearse-missing-output. A model that tested the launcher found it.

**How it showed.** With `--checkpoints`, the resumed run's history had half the records, and the verdict was EXACT.

**Cause.** Stopped runs may have got unequally far, so only the bytes and files that both had were compared.

**Fix.** Appended outputs must have equal marks at each common checkpoint. A file that the unbroken run finished before the last common checkpoint must exist.
A shorter file that the resumed job never wrote to, or a `--compare` pattern with nothing to compare, gives status 22.
The same leniency hid a resumed job that exited before the step at which the unbroken one was stopped, which is now a difference.

**Tests.** `TestExactNeedsEachFact`, and the script, which fails on 0.3.0. **Cost.** None.

**What remains.** With `--checkpoints`, an appended file that Kedge does not protect has no mark. If it grows after the resume and then stops, it looks like a file that is still buffered.
