# copy-agent-joins-original

Script: `tools/copy-agent-joins-original`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: loss (and wrong). Rank: 1 (plain use, no fault; it needs agents started by hand with a fixed `--listen` port, and both stores at the same epoch number, as after one restart of each).
- Promise: S12 ("A copy of the store counts as a job of its own"), P3a, P2, P12a, B17.
- For users: an agent of a copied store can join the original job's cluster; the experiment then restores the real job's state, and leaves the real store with no whole checkpoint.
- How it showed: the copy had run on node a, where the real job now runs. An agent for the copy, on node c, joined it. Its rank restored the real job's step 300 instead of its own 110. Its saves deleted steps 200 and 300; the real store lists 302 and 303 as durable, but lacks their bundles, since node c writes to the copy.
- Cause: the same root as copy-command-hits-original, at another site. internal/control/epoch/epoch.go:92 joins the addresses in the store's own stale lease, and cluster/service.go `awaitLeader` compares only the epoch's number; the copy has the same credentials. Raft packets (service.go `raft`) are matched by the number alone too.
- Fix: carry the claim's nonce, or the store's location, in `Up` and in raft packets, and refuse a difference. A refusal should count as "no leader there".
