# A leader wrote into a store that was no longer its own

Scripts: `store-replaced-by-new-job` and `store-put-back-called-safe`. A model that followed up other testers' leads found both.

**How it showed.** A running job's store was moved away, and a new job began at the same path. The old leader appended its entries, which had
higher numbers, to the new log, and the new job then resumed from the old job's data. When a backup replaced the store under running agents,
status went on calling checkpoints durable that were gone.

**Cause.** A leader only ever looked for the entry after its last, to learn whether it had been replaced. It never looked whether its last was still there.

**Fix.** `ledger.Check` reads the leader's own last entry first, and `storejob.Run` calls it before every job, sweeps included.

- Another epoch's entry in that place, or a later one, fences the leader.
- A log that ends earlier is an outage, which status reports. Fencing there would have an agent start a new log in an unmounted directory.
- A later leader of the same epoch may have compacted the entry away, so the newest entry is asked before either verdict.

A fenced agent would next have claimed the other job's store, once its lease had lapsed. Each claim now records the store's identity, and an
agent that reads another identity in the log exits. `drain --wait` also looks at the store before it answers, so it meets the same check.

**Tests.** `TestCheckKnowsAStoreThatIsNotItsOwn` in `internal/format/ledger`, `TestAnAgentFollowsNoOtherJobsLog` in `internal/control/epoch`, and the scripts.

**Cost.** One more small read for each renewal and each saved checkpoint, and three for each other job of the leader. If `log/` is deleted under a running leader, it no longer
writes a new one: saving goes on, and nothing becomes durable until [`kedge recover` is run](recover-strands-running-agents.md). The store can still be
swapped between the check and the write that follows it.
On a store that takes 20 to 400 ms for each file operation, five small checkpoints took 1.6 to 2 times as long to become durable as with release 0.3.0.
If the newest log entry and its copy are both deleted under running agents, nothing becomes durable until the agents are started again, since that looks like a backup.
