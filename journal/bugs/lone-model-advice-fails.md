# In a Slurm job of two nodes, a one-process model is refused, and so is the --ranks 1 that the refusal advises

A model found it. The class is PROMISE, and the trigger is plain use. It is a regression from 7ec89426: in 0.5.0, `kedge run -- ./model` ends with 0 there, and `kedge rehearse -- ./model` says EXACT.

An error must say what to do (L1), and a job that finishes must get 0 (R1). A serial or threaded model that has a second node for its copies now gets 70 and "put srun before it, or give kedge run --ranks 1". A plain `srun` would start it twice. With `--ranks 1` it gets 70 again: "the script has started ranks that Kedge did not place". `kedge rehearse` says THE JOB FAILS, with the flag or without. On one node, the advice works.

`ErrLone` in internal/base/rankenv/lone.go is new. With `--ranks 1` the other node is idle, so the run's ID gets `UnplacedPrefix`, and `checkHello` in internal/node/runs/run.go refuses it, although the lone process is on the node of rank 0. 0.5.0 had that second refusal too, but nothing led to it.

**Fix.** With `--ranks 1`, a command may open Kedge without `kedge launch`. A plain srun that starts more ranks on spares is still caught by the supervisor.

**Test.** `test/privileged/launch/lone-model-advice-fails.sh`.

**Cost.** None.
