# A retry after a failed cut waited for ever

Script: `cut-fails-one-rank.sh`. The model that fixed [a like bug](sum-fails-one-rank.md) found it by looking for the same mistake.

**How it showed.** The disk failed as rank 0's output was cut back. Rank 1 had been told OK, and rank 0's second try never returned.

**Cause.** The cut has to come after the ranks agree, so it can fail on one alone. The leader ends a restore that some node never joins, but it counts a node as joined if any of its ranks has.

**Fix.** The rank knows that it failed alone, and waits for the others in its next restore only for `KEDGE_REQUIRED_TIMEOUT`. A limit on every restore was rejected, since one rank may read input for long before it comes.
So was retrying only the cut, since a program may have all its ranks try again.

**Test.** The script.

**Cost.** None.

## What remained in 0.5.0

Script: `test/privileged/outputs/cut-fails-one-rank.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** One EIO fails rank 0's restore alone. Each retry waits the whole timeout. The suite's script of this name accepts that.

**Cause,** by the finder's reading. client/c/calls/restore.c:230 cuts after the verdict.

**Fix.** The run's file has its rows before the verdict, so a takeover that fails after it no longer fails the restore. It is tried again at once, and then at each checkpoint call and at the close, which tell of a fault that lasts.
The first version also had a replaced run try again, and wait 5 s for a leader that would not vouch for it. `frozen-at-each-change.sh` then took 386 s. Such a run now fails at once, as before.
To keep the cuts before the verdict would still leave the renames after it. The older script accepted that one rank fails alone, and now demands that both resume and no row is lost.

The output of a rank that has gone, or a finished one that is brought back, is still filled after the verdict, and can fail its guardian alone.
