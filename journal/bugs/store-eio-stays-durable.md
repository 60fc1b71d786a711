# store-eio-stays-durable

Script: `test/privileged/copies/store-eio-stays-durable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a failed `verify`, it is durable, the status is OK and the plan gives 0. The restore fails.

**Cause,** by the finder's reading. control/coordinator/inspect/verify.go:223 keeps no note.

**Fix.** None has been tried yet, and the script is expected to fail.
