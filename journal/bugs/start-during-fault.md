# `kedge run` failed if it was started during a fault

Scripts: `start-on-frozen-store.sh` and `start-beside-frozen-agents.sh`. A model had met both once. Each script failed before its fix.

| The fault | What happened | Fix |
|---|---|---|
| The store stood still for longer than the first look for the leader. | It exited with 3. | It gives up only after a look that follows an answer from the store, and waits out an outage, also for a local cluster. |
| The agents were frozen when it looked for them. | It started an agent of its own, which the store refused, and waited out `--node-wait` for that. | Once another allocation's leader answers, and serves the job's nodes, it ends its own agents and begins again. |

A longer first look would slow every job that has no cluster yet, and only move the limit.
