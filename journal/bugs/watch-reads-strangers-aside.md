# A watched job looked for its lost input in another user's directory

Script: `test/privileged/watch/watch-reads-strangers-aside.sh`. A model found it by reading, and another showed it on the real programs. No release had it.

**How it showed.** A job that [should have gone back to its input](watch-checksum-hides-lost-input.md) started cold, and ended with 0.

**Cause.** `retrieve` took the newest readable `kedge-aside-*` that had the set, whoever owned it.

**Fix.** It passes over another user's.

**Test.** The script, which failed before the fix.

**Cost.** One look-up for each such directory.

**Elsewhere.** A watched output's spare is used only if it has the checkpoint's sum.

**Since then,** a job must [declare its start](../declaring-a-watched-start.md). Kedge no longer guesses from reads, and takes nothing back from `kedge-aside-*`.
