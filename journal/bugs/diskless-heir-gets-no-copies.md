# Diskless heirs took no copies while the model set up

Script: `test/privileged/launch/diskless-heir-gets-no-copies.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault (the old allocation ends).

**How it showed.** In 20 s of the new model's set-up, diskless heirs copy none of a 1 MB checkpoint. The old allocation ends, and the job goes from step 3 back to 1. With disks it does not.

**Cause,** by the finder's reading. internal/control/coordinator/repair/arrivals.go:26: no diskless node suits until the ranks have restored.

**Fix.** A diskless donor still reports the least memory that its ranks left it. The heirs take copies within that room from the start, as a spare does for ranks that it may get.

**Cost.** None in time. Heirs that are fewer than their donors, or whose donors have disks, have no such word, and still wait for the restore. To take copies blindly and give them back under pressure was not built: the ranks can allocate faster than an agent sees it.
