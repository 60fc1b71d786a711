# Status 0 came before the store knew that the job had finished

Script: `test/privileged/launch/finish-not-recorded.sh`. A model found it by reading. Its trigger: an ordinary fault, just after the last drain.

**How it showed.** The notice could not be written for 12 s. `kedge run` exited with 0 after 5 s, and the store never heard of the finish. By the code, an allocation that waited to take over would have run the job again.

**Cause.** Every last notice got the same 5 s, as if it were only for display.

**Fix.** That of a finish is waited for as a drain is, with the agents still up: until `--node-wait`, the deadline or a signal. Also, no notice is written once another allocation has claimed an epoch. See [why it is not in the store log](../a-verdict-from-evidence.md#what-is-not-in-the-store-log).

**Cost.** That wait. After it the status is still 0, since the work is durable and any other would have it done again.
