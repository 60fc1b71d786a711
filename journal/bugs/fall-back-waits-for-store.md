# `--fall-back` to a checkpoint that the store cannot take

Scripts: `fall-back-on-full-store.sh` and `fall-back-in-outage.sh`. A model tried `--fall-back` against the [rollback that drains first](../rollback-drains-first.md), and found no loss or wrong answer.

| The store is | For 15 s | Past `--node-wait` | Past `--deadline` |
|---|---|---|---|
| Full | The job resumes from the older step. | It says why it waits, and resumes once there is room. | Status 75. The next run resumes from the older step. |
| Down | The same. | It gives up with status 1, and names the outage. | Status 75. |

The scripts keep the first column. In an outage the rollback does not reach the leader, since its new client finds that through the store. A job that ends meanwhile therefore begins again from the newer step, and has to fall back anew.
