# A purged pin was called durable

Scripts: `purged-pin-called-durable` and `unsynced-names-called-durable`; scenario `purge`. A model that imitated sites' habits found the first, and read the cause of the second in BeeGFS's source.

**How it showed.** A minute after its files were deleted, a pin was listed as durable under status OK. With a power cut that takes the youngest names, `kedge run` exited with 0 on a checkpoint that the store then lacked.

**Fix.** The leader [looks for every kept file](../patrol.md), and on BeeGFS waits until new names have lasted.
