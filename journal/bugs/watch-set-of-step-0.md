# A restore of step 0 looked like a first start

Script: `watch-set-of-step-0.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it showed.** The program logged step 0 and wrote `restart.0`. After a crash it was given `KEDGE_RESTORED_STEP=0`, began afresh, and logged step 0 again.

**Cause.** The manual gives 0 for a first start, but the output was kept up to the set.

**Fix.** With `--output`, the set of step 0 is saved only if it is the program's last. Until the next is saved, a relaunch is a first start, which is right for every script.

At first that set was not looked at, so the next had nothing to be judged by. A model that tested the fix had a job resumed from a stump, in `stump-after-step-0.sh`. Its sizes are now kept.

**Test.** Both scripts.

**Cost.** Such a job redoes its work before step 0 if it fails in its second interval, as it did in its first.

It also left [no checkpoint to pin](only-stumps-after-step-0.md) for a doubt.
