# A restore read on though a newer checkpoint had come back

Script: `test/e2e/restore/racks-come-back.sh`.

**Found by** a model that measured the loss of many racks. Release 0.6.0 has it.

**How it shows.** Racks came back with their disks after 27 s. The restore read the store until 51 s, and the job gave up 17 intervals of work.

**Cause.** A round's choice was final.

**Fix.** See [the design](../newer-checkpoints-that-come-back.md).
