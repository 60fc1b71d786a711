# After a rollback, the abandoned checkpoints filled the disks

**Found by** a model that tested the core under load and faults.

**How it showed.** With `--keep 4` and the disk that the agent asks for, a job saved twice after a rollback, and then skipped for
good.

**Cause.** Checkpoints that are passed over stay until new ones replace them, and they kept their copies on the nodes, where the
new ones needed that room.

**Fix.** The nodes keep no copy of a checkpoint that is passed over and secure in the store. One that the store lacks goes only
[after a shortage](../silence-and-room.md), and with an event.

**Tests.** The script.

**Cost.** Going forward again after a rollback reads the store.
