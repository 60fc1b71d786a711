# A relaunch repeats the model's set-up

After every fault, a model read its mesh and computed its weights again, which was four fifths of what resuming cost. [Remembered set-up](../remembered-set-up.md) has the design that ends that.

These scripts in `test/e2e/set-up` guard it:

- `relaunch-recalls`: after a crash and after a lost node, all ranks recall, and the result is that of an unbroken run.
- `never-stale`: another key on one rank, another binary, other arguments, and a set-up that depends on the restored step.
- `script-with-several-inputs`: one model on two inputs, with the same arguments and key.
- `script-moves-on-after-crash`: a model that tested the feature found a stale recall here. The script tried each input once, so the relaunch began with the next. A program that a script starts is now remembered only by `KEDGE_INPUT`.
- `code-changes-unseen`: the same model found three more. A program with no build ID was summed without the first values of its variables, and neither a library nor a module counted if the set-up itself loaded it.
- `spare-recalls-set-up`, in `test/privileged/slurm`: the same under `srun`.
- `dropped`: a second crash, a rollback, and `kedge relaunch`.
- `each-language-recalls`: Fortran, Python and Go lose a node.
- `losing-costs-only-time`: a cap that is too small, a state that grows into the room, and a power cut.
- `rehearsal-recalls`: the three verdicts of a rehearsal.
