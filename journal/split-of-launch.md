# The split of `internal/launch`

`kedge run` was one package of about 60 files. Its supervisor was pure only by habit: it embedded the whole `Config`, with its streams and channels, and two of its files also started steps.
`site` had seven fields that were empty outside Slurm, and every job carried the state of an srun. Two callers made an empty `site` just to prepare one.

| Package | What it has | What it hides |
|---|---|---|
| `waits` | Every length of time, with its reason | |
| `facts` | What a status says of nodes and checkpoints | |
| `supervisor` | `Decide`, from an observation to a decision, and three questions | Phases, slots, counts of failures, the stop |
| `process` | A launch's processes, input, sweeper and tether | Process groups |
| `mpi` | Launchers' command lines, and mpirun's placement | Each launcher's options |
| `slurm` | `Job`, the nodes in the environment, and `Allocation`, which follows that job | Components, parts, guards, orphans, every question to the controller |

Each imports only those above it. `launch` keeps the loop, the agents, the drain and the choice of site. `test/tree` checks the order, and that `supervisor` and `facts` name no clock, file or goroutine.

| Choice | Why |
|---|---|
| `New` returns an interface | The supervisor embeds its observation, whose fields must be public. A public struct would have shown them all. |
| `process` and `slurm` use the supervisor's `Exit` and `Shape` | Types of their own would be copies, with code to convert them. |
| A job takes two callbacks, `Orphaned` and `Explain` | They are all that it needed of Slurm. |
| srun's options are parsed in `mpi` | One parser serves both, since they share the form `options program : options program`. |
| No interface for schedulers yet | With one scheduler it would list Slurm's quirks. A list of hosts, as PBS gives, already has its path through `openHosts`. |
| `facts` is apart from `supervisor` | The drain and the agents use its functions too, which would have widened the supervisor's interface. |

A hand-over would add to `Observation` and `Decision`, and can be tested with no process. An ensemble would want several supervisors on one `Allocation`, which still holds one command's parts and witness.

The state was first moved within the one package, until it compiled. The type checker then listed each name that crossed a border, and those, with the fields of the supervisor's messages, became public.
