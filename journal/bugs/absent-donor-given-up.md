# Old nodes that woke after a hand-over could not bring their checkpoints

Script: `test/privileged/copies/absent-donor-given-up.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Both old nodes stand still during a hand-over, for 25 times `--restore-wait`. They wake with whole disks, and their run says "handed over". Three kept checkpoints stay lost.

**Cause.** After 20 times `--restore-wait` they were given up, and the release was final.

**Fix.** The store log notes an allocation that was given up while something was missing. If one of its agents comes back, the hand-over is taken up again, and its `kedge run` waits for that. Until then it may not take the job back.

The first try simply waited for as long as a kept checkpoint was missing. The simulation refused that at seed 4: with donors that are dead, the hand-over never ended.

**Cost.** While it is taken up again, saves need the store. `Ledger` gains a field.
