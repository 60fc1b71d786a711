# With neither a namespace nor tracing, a rehearsal changed a real file's mode

Script: `test/privileged/rehearse/rehearse-without-tracing.sh`.

**Found by** a model, from a lead.

**How it showed.** The rehearsal warned, went on, and changed the file. A machine other than x86-64 takes the same path if it allows no namespace.

**Cause.** It fell back to Landlock alone, which does not cover modes or times.

**Fix.** It refuses, unless the user vouches for the job with `--unconfined-modes`. To name `--unconfined` as the way on would have been worse than the bug, since that gives up the guard of the files' contents too.

**Test.** The script, which failed before the fix.

**Cost.** Such sites need the flag.
