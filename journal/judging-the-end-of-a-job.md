# Judging the end of a job

Fortran's `STOP 'text'` exits with 0, so `kedge run` called a model that had blown up finished. It did the same
for a job whose every checkpoint was skipped, and it exited with three pins on disks that the next allocation lacked.

**Ranks that never closed.** A warning with status 0 would let a chain of jobs go on. Counting it as a crash would
relaunch a program that had only forgotten `kedge_close`, and write its last output again up to three times. It now
drains and exits with 70, with no relaunch. A node lost at that moment is not held against the job.

**Pins.** A first version polled the list after the drain until no pin was left. It was removed once the leader's
own drain covered pins. The deadline allows one more drain for each pin that waits.

**The log.** A job that checkpoints often skips some by design, and one that does so every 5 minutes loses much by a
single skip, so a count of skips suits neither. Trouble is reported once it has lasted 5 s with no checkpoint
getting through, and is over only when one does, so a store that flaps gives one line.

**One machine.** With no cluster, `kedge run` starts an agent of its own. It does not if the store's last agents were
started by hand: they may be rebooting, with checkpoints newer than the store's that a new agent would pass over.
