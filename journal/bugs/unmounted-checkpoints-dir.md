# unmounted-checkpoints-dir

Script: `test/privileged/store/unmounted-checkpoints-dir.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** Worse than the lead: besides calling a good pin lost, agents drain into the bare mount point, and call that durable. With the mount back, and after `recover`, other nodes resume from step 20 and not 40.

**Cause,** by the finder's reading. control/storejob/patrol.go:38 and the drains know the store only by its log.

**Fix.** None has been tried yet, and the script is expected to fail.
