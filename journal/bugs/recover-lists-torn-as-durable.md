# `kedge recover` listed a checkpoint that lacked a file as durable

Scripts: `recover-lists-torn-as-durable` and `recover-trusts-partial-backup`. A model that tested the fixes to the leader saw it once, and one that tested the operator's tools found it again.

**How it showed.** A backup lacked a bundle of its newest checkpoint. `recover` listed all three as durable, and said that the store was ready.

**Cause.** `recover` looked for bundles only if the log did not match the manifests.

**Fix.** It always looks. With no agents it logs what is missing, as `kedge verify` does, and names the checkpoints from which the job cannot resume. A leader lists the directories before it answers, and writes missing files again if a node has them.

**Tests.** The scripts.

**Cost.** Up to 64 listings for each checkpoint in each `recover`. With no agents, one that finds a file missing waits out the lease before it logs that.
