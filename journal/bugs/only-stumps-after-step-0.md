# Three stumps after the set of step 0 are resumed from

Script: `test/bugs/review/only-stumps-after-step-0.sh`. A model that tested [the fix for step 0](watch-set-of-step-0.md) found it. Before that fix, the relaunch was stopped with 70.

**How it shows.** The set of step 0 is whole, and the next three lack most of their bytes. The third is saved, and a relaunch starts from it. A short last set likewise ends the job with 0.

**Cause.** With `--output`, the set of step 0 is not saved. A doubt is kept by a pin of the checkpoint before, and there is none.

**It is open.** The fix stays, since the bug that it cured took only one crash in the second interval.

| Not built | Why |
|---|---|
| Never save such sets | A program whose first set is its largest would run unprotected. |
| Save the set of step 0 once it is needed for the pin | The program may have removed it by then, and a rollback to it would repeat that step's output. |
