# No set was saved if its directory was made early

Script: `next-directory-made-early`. A model that tested the clients and `kedge run` found it. 0.3.0 is right.

**How it showed.** The program made the next set's empty directory at the start of an interval. Each set was refused, since the output had grown, and the job ended with 70.

**Cause.** The directory's creation began the set's span.

**It is open.** A fix was built, and undone. It began the span anew with the first file, if the directory was still empty once it was followed. The script passed.
But a model that tested the fix showed `directory-then-background`, whose program makes the directory, logs its next step, and has the file written in the background.
That makes the same calls in the same order, and ended with 0 and a step twice. The refusal is the lesser harm, and the way on is to make the directory just before its files.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`next-directory-made-early`): an output is cut before its first record with a later label, and a bare `--output` is refused.
