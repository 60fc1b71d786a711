# After a failed hand-over, the next one was not served

Test: `TestADeadHeirIsNotAwaitedForWhatItDeleted`. A model that recorded jobs under faults found it.

**How it showed.** An heir was killed just after it got the job, and the old allocation took the job back. The next `--take-over` was ready, and got nothing.

**Cause.** The store log named a checkpoint that the old nodes kept only for its drain. The heir had them delete it, and died before the log said so. The old allocation took it that only the dead heir could have that checkpoint, and kept the heir as a donor for 20 times `--restore-wait`. A job with donors is not handed on.

**Fix.** A donor is told to delete nothing until it is released. It saves nothing new, so it needs no room. Writing the log sooner would only have shortened the gap.

**Cost.** Released nodes may keep a few more old copies, which another job may delete.
