# A leg went on after a rollback into an earlier leg

Script: `test/e2e/workflow/rollback-under-a-leg.sh`. A model that recorded workflows found it. It was never released.

**How it showed.** While leg 3 ran, the operator rolled the job back to the end of leg 1. Leg 3's command was launched again, computed leg 2's steps with its own input, and exited with 0.

**Cause.** A leg was admitted once, before the first launch. Only `--fall-back`'s own rollback was checked after that.

**Fix.** The same question is put to the store again before each relaunch, when the newest checkpoint goes back to before the leg's start, and before the leg is recorded. To ask only at the end would have left the wrong steps as the job's newest checkpoint.

**Cost.** A leg's relaunch reads the store, and waits up to 10 s if that hangs.

**A rollback as the leg ends.** The same model then rolled back to the middle of a leg, after its last checkpoint was durable and before `kedge run` had ended: `rollback-as-a-leg-ends.sh`. The leg was recorded as finished at that middle step. It now ends with 75, and the next try computes the rest. The first fix missed a retry that only restores and closes, `rollback-as-a-retry-ends.sh`. So a leg also cannot end before a step that the job has stood at in that try.

**A first leg after a spin-up.** With no leg before it, any checkpoint passed for its work, so a script that hid its model's failure to start finished the leg: `first-leg-after-spin-up.sh`. Such a leg now begins as an unfinished job, whose model must restore or save. To ask for a newer checkpoint would refuse for ever the retry of a leg that had finished and was not recorded.
