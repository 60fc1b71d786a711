# Faults that are told with their designs

Models found or foresaw these while they built and tried a new design, so the account of each is in that design's entry.

| Script | The fault that it would show | Account |
|---|---|---|
| `fortran-first-save-skipped` | The first save of a large state by value is skipped while its buffer is touched. | [State by value](../state-by-value.md) |
| `reshard-by-field-memory` | A load on fewer ranks takes an agent past its memory cap. | The same |
| `fortran-loads-release-1`, `fortran-loads-release-2`, `fortran-loads-release-3`, `fortran-loads-release-4` | What an earlier Fortran module saved does not load by value. | The same |
| `frozen-at-each-change` | A rank that thaws in the middle of a takeover harms a later run's output. | [A file for each run](../a-file-for-each-run.md) |
| `outputs-on-other-ranks` | A job with an output for each rank cannot go on with another number of ranks. | The same |
| `output-of-0.2`, `output-of-0.3`, `output-of-0.4` | An output that an earlier release began is not carried on. | The same |
| `emptied-without-launcher` | A model that empties its output as it starts loses the saved rows. | [A second look at outputs](../outputs-second-look.md) |
| `redirected-run-loses-rows` | Rows go to a deleted file when `--output` names the launcher's own standard output. | The same |
| `fortran-buffer-loses-rows`, `fortran-hides-full-disk` | A checkpoint is saved though gfortran has not written the rows before it. | The same |
| `pin-dies-with-its-node` | A pin succeeds, its node is lost, and nothing reports it as missed. | [Owed pins](../owed-pins.md) |
| `files-after-labelled-output` | `--after` refuses an ID that a launcher has labelled with its rank. | [`kedge files --after`](../files-after.md) |
| `legs`, `cylc`, `ecflow` | A workflow tool's part of a job runs out of its turn, or does not resume at a retry. | [Legs](../legs.md) |
| `lost-first-node-is-the-tools` | Kedge requeues a job that a workflow tool also submits again. | The same |
| `s3-parts-exceed-prefix-rate` | A drain needs twice the requests that Amazon promises a prefix. | [S3 at scale](../s3-at-scale.md) |
| `s3-slowdown-restarts-bundle`, `s3-slowdown-is-told` | Ten seconds of `SlowDown` make a node send its whole bundle again, in silence. | The same |
| `s3-amazons-habits` | A job fails at one of the errors that Amazon documents. | The same |
| `s3-expired-at-start` | Keys that have expired end a job at its start, though they are waited for later. | The same |
| `store-without-links` | A file system with no hard links cannot hold a store. | [Stores without hard links](../stores-without-links.md) |
| `mpirun-through-sshd` | An MPI job on plain hosts does not resume on its spare, or moves other ranks. | [Real stacks](../real-stacks.md) |
| `legs-outlive-their-work` | A leg counts as finished after the job has gone back to an earlier step without a rollback. | [Legs](../legs.md) |
| `watched-legs` | A watched job does not go on from leg to leg, or falls back into an earlier one. | The same |
