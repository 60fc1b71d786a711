# kedge_status goes on calling a checkpoint durable after Kedge has found its file missing

Script: `test/privileged/copies/status-keeps-purged-durable.sh`.

A model found it. The class is WRONG, and the trigger is an ordinary fault: a purge of a store that takes no new files.
Kedge promises that a checkpoint stops being called durable once one of its files is found missing (promise 2).
`kedge list` calls step 10 only saved, and `kedge_wait` for durability no longer succeeds. But `kedge_status` still gives the program step 10 as durable.
The cause is that `learn` in internal/node/runs/run.go only ever raises `status.Durable`, though the leader takes the outcome's durability back.

**Fix.** The agent takes the word back when the leader does. The library had a guard of its own against a fall, for an agent that has restarted, and now applies it only until that agent has heard of the run's saves.
