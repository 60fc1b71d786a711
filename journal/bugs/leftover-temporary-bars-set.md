# A temporary file that a crash left kept the next set from being saved

Script: `leftover-temporary-bars-set`. A model that tested the clients and `kedge run` found it. 0.3.0 is right.

**How it showed.** The relaunch wrote over `state.tmp` and renamed it. The set was refused, since its output had grown, and the finished job ended with 70.

**Cause.** With no event for its creation, the set was dated by the file's birth in the launch before.

**Fix.** A file that is older than the launch, and has been written on this node, is dated by its first open in the launch.

**Test.** The script.

**Cost.** Only the first 256 such files are noted, since each makes the outputs keep more states. A leftover that is opened after those, or is read early on, still costs one set.

**Still open.** A model that tested the fix showed the same for a temporary directory, in `leftover-directory-bars-set`. 0.3.0 is right there too.
No event comes from inside that directory, so its files are dated by their births. To ignore a birth from before the launch would hide a writer in the background.

Closed by [the one rule](../one-rule-for-watched-sets.md) (`leftover-directory-bars-set`): an output is cut before its first record with a later label, and a bare `--output` is refused.
