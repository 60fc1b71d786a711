# The scenario `late-file` took an overtaken drain for a missing sweep

It failed once in 25 runs of the fault suite. The scenario was wrong, and the product was not.

**How it showed.** The scenario waited in vain for the store to have only two directories.

**Cause.** Its `kedge drain` overtook the drain of the save before. That checkpoint stays as one of the last two saved, and so does its directory, which has no manifest
and is under `unfinished` in the store log. It goes when the checkpoint does, but the scenario saves nothing while it waits.

**Fix.** The wait leaves out one directory, if it has no manifest and `kedge list` has its checkpoint as saved. The limit on all others is the same.

**Test.** With drains slowed to 8 MB/s, the old check failed in the same way and the new one passed. A build that ignores tombstones still fails the new one.
