# A watched job's input was taken for what a failed launch had written

Scripts: corrected-pattern-hides-input, brought-input-moved-aside and input-after-kill-moved-aside. A model that checked the fix of
[torn-first-set](torn-first-set.md) found them. That fix brought all three, and no release had them.

**How it showed.** A job with no checkpoint was run a second time. Its input was moved aside, the program started cold, and the job ended with 0 and a wrong result.
It took a corrected `--watch`, or input that was written elsewhere during the first launch and moved in later, or input that was copied in within five minutes of a killed watcher.

**Cause.** The start note lists only what its patterns matched, and all else that was older than the launch's end counted as the job's. Where times could not
tell who wrote a file, the note also chose the job.

**Fix.** The note has the patterns, and with other patterns no file is surely the job's. Where the times fit both writers, Kedge stops and names the way on.
A wrong guess either way gives a wrong result, so no guess is made. See [the start note](../start-note.md).

**Tests.** The scripts, and `TestWhoseAChangeIs`. Two of its rows demanded the guess, and now demand the refusal.

**Cost.** A job that stopped in its first set needs a person if its files have had a `chmod` or a copy since, or if its ranks wrote on after its watcher died.

**What remains.** Input that is written during the launch, or within three seconds of a killed watcher's last touch, counts as the job's.
