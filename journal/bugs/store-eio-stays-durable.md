# A file that no node could read stayed durable

Script: `test/privileged/copies/store-eio-stays-durable.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** After a failed `verify`, it is durable, the status is OK and the plan gives 0. The restore fails.

**Cause.** `kedge verify` reported it, and kept no note.

**Fix.** A file is marked bad if the second node to try it fails too, and can read the store log. So its checkpoint is no longer called durable. It is not given up: each restore or verify reads the file again, since one server of the store may only have been away.
