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

## Exit status 0 needs evidence

**Problem.** `kedge run` exited with 0 unless the leader's events showed a fault. Events end with their epoch. When three
idle voters restarted, the new cluster ended the run and knew nothing of it. A program that ignored its errors then ran to its
end with every checkpoint refused, and the supervisor saw no run and no fault.

| Who vouches for the last checkpoint | Why not |
|---|---|
| The leader's run and its skips | A new epoch has neither. Treating "no run" as failure would also fail a job that had saved everything a moment before. |
| `kedge_close` | The program need not look at it, and it would have to wait for the save. |
| The store log | A refused run writes nothing there. |
| **Each node, of the last call that its ranks made** | Chosen. It outlasts every leader, and one node that saw the whole launch is enough, since all ranks make the same calls. |

A last call that was skipped now gives 70, even if the skip was only for calling too often. That is stricter than before, and the
message names `KEDGE_REQUIRED`. If every node of the launch has restarted, nobody can vouch, and the status is 70 too.

A run that a new cluster has ended is relaunched at once. One that a command has ended is relaunched only after a refused call,
because an SCR or VeloC program that goes back ends its own run, and opens another.

**Missed pins** are notices, as gaps are. So every later record carries one until the store log has it, and no checkpoint past it can be
restored by a cluster that does not know of it. Listing a missed pin as a lost checkpoint was the other option. It would have
needed no new command, but each stop at the end of an allocation would then have failed in its drain. The nodes report pinned calls too:
a call can be settled as skipped on the word of a node whose rank never got to say `KEDGE_PIN`.

**Still open.** A pin call that reaches no agent on any node, as when a one-node job's agent is dead, is known only to the program. The
supervisor then relaunches from the newest checkpoint, which is normally before that call. A program that never restores, lives under
a second, and runs on a node that is cut off in that second is not seen at all.
