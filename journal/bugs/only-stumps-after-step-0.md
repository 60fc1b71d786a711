# Three stumps after the set of step 0 were resumed from

Script: `only-stumps-after-step-0.sh`. A model that tested [the fix for step 0](watch-set-of-step-0.md) found it. Before that fix, the relaunch was stopped with 70.

**How it showed.** The set of step 0 was whole, and the next three lacked most of their bytes. The third was saved, and a relaunch started from it. A short last set likewise ended the job with 0.

**Cause.** With `--output`, the set of step 0 is not saved. A doubt is kept by a pin of the checkpoint before, and there is none.

**Fix.** The set in doubt is then pinned itself. Until the user unpins it, or whole sets come again, no launch starts and the job does not end with 0.

**Test.** The script, which also takes that way on.

**Cost.** Records gain `alone`. The only way back is to start over.
