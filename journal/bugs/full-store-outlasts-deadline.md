# With a full store, `kedge run` never ended after a first save

Scripts: full-store-outlasts-deadline (also with `FORM=finish`), full-store-holds-last-drain and deadline-leaves-copies. A model that tested the fixes to `kedge run` found it. It takes one domain, and a store with room for part of the checkpoint.

**How it showed.** A job was stopped for its deadline of 15 s, with `--node-wait 10s`, and took its first checkpoint. 76 s and 21 tries later `kedge run` still waited.
Its log had only "drained 1.9 MiB of 12 MiB", and did not say that the store was full. A job that had finished waited likewise.

**Promise.** The deadline in run.md, and deadline-drops-first-save.md: "If the store is full, that lasts for `--node-wait`". deadline-fails-finished-job.md: past the deadline, the wait ends after 5 s with no progress.

**Cause.** Each try writes until the store is full, and begins again. `headway.update` takes any change of `BytesDone` for progress, so neither `watchDrain` nor `pressed`'s `hopeless` ever fires. `StillMs` is reset likewise.

**The code before 1c00f3fb, and 0.3.0,** end within 3 s of the job, with 75 or 70. For a later save (`FORM=later`) the former waits for ever too, so the cause is old, and 1c00f3fb brought it to first saves.
With `WAIT=60s LIMIT=330`, the faulty code still waited after 331 s and 89 tries.

**The first fix.** `setbacks` follows how much of the drain is left each time that it falls back while the store reports an error. If that has not grown over three setbacks and `--node-wait`, the drain has made no progress.
This is judged only as a try begins, so one that is under way is never given up for earlier ones. The log now says why the wait for a first save ended.

**Tests.** The script, which fails without the fix, and `TestOnlyADrainThatRepeatsItsFailureIsInVain`. By hand, a store was given room after three tries, and a drain that then outlasted `--node-wait` became durable.

**What was undone.** The rule first held for every last drain. A model that tested it found two drains that would have ended, and were given up with a saved pin still on the nodes.
In old-store-error-ends-drain, the store had long had room again, and a writer's death counted as its next failure. On a store that needs 150 s for a sync, the leader's own ever longer tries counted,
and the drain was left as the one that had time enough began. That script takes 7 minutes, so it is not in the suite.
Failed tries do not prove that the next will fail. So the rule now ends only the waits that 0.3.0 did not make at all: for a first save, and for an open save after the deadline.
The drain of a later checkpoint waits for room, as it did before, and that stayed open in 0.4.0.

**Cost.** A first save whose writes have failed three times, over `--node-wait` and with no bundle stored, is given up, though a further try might succeed.

**Closed by one rule,** which replaces `setbacks` and its cost: after `--deadline`, `kedge run` no longer waits for a store that fails or stands still, and exits with 75. See [the last drain](../the-last-drain.md).
