# The status and the page gave the operator wrong answers

A model saw these in a browser, on 0.6.0. [What the status knows](../what-the-status-knows.md) has their causes, and the design that mends them.

| Script | How it showed |
|---|---|
| `failed-launches-stay-green.sh` | The status was OK through two failed launches, and then counted fewer failures than its message told of. |
| `killed-in-start-up-stays-green.sh` | A `kedge run` that was killed during a start-up stayed OK for 15 minutes. |
| `lost-rack-booked-as-change.sh` | The recovery from a lost rack was booked as a change of allocation. |
| `purge-without-agents-is-green.sh` | With no agents, deleted checkpoints were never shown as lost. |
