# diskless-heir-gets-no-copies

Script: `test/privileged/launch/diskless-heir-gets-no-copies.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (the old allocation ends).

**How it showed.** In 20 s of the new model's set-up, diskless heirs copy none of a 1 MB checkpoint. The old allocation ends, and the job goes from step 3 back to 1. With disks it does not.

**Cause,** by the finder's reading. internal/control/coordinator/repair/arrivals.go:26: no diskless node suits until the ranks have restored.

**Fix.** None has been tried yet, and the script is expected to fail.
