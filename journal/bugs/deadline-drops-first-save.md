# A stop for the deadline threw away the job's first checkpoint

Script: `deadline-drops-first-save`. A model that tested the operator's tools found it. It takes only plain use.

**How it showed.** A job on one machine was advised to stop 16 s before its deadline, took its first checkpoint, and exited with 0. The drain needed 13 s. After 4 s, `kedge run` ended its agents, and exited
with 75: "it saved no checkpoint, so it needs a longer allocation". The next run started from the beginning. After `kedge halt`, the same checkpoint became durable.
With agents that stay up, it gave up in the same way 48 s before the deadline, on a drain that had 20 s to go.

**Promise.** `--deadline` has "the last checkpoint durable by then", and Kedge stops the job early enough for the last drain (run.md).

**Cause.** With one domain, the save is the drain. `supervisor.unsettled` stops waiting for an open save once `stopper.late` says that the last drain has to start. `runner.drain` then returns at once, since
`status.Job` is empty until a first save has ended, though the leader's `DRAIN` would wait for that commit.

**0.3.0** does the same.

**Fix.** After a stop, `runner.awaitFirstSave` asks for the drain while a first save is open, as `kedge run` does for any later save. It asks again if the store pauses, for up to `--node-wait`.

**Test.** The script, which fails without the fix.

**Cost.** A first save that needs longer than is left now keeps `kedge run` past its deadline, as a later one does. If the store is full, that lasts for `--node-wait` and at least three tries, or until a third signal. At first it [lasted for ever](full-store-outlasts-deadline.md) if the store had room for a part, and it [cost a preempted job its requeue](preempted-first-save-not-requeued.md). A job that is given up after a failure still does not wait for a first save, which no call had reported as saved.
