# What the tests found on an overloaded machine

`.ci/run` was run with a load average several times the number of cores, and each failure was traced before anything
was changed. Most of those that looked like timing were faults in Kedge.

| Failure | Cause | Change |
|---|---|---|
| `kedge drain --timeout` said "no leader answers" | The call broke, and the time ran out while the client looked for the leader again | A command that was sent ends with a timeout, since it may still take effect |
| `kedge recover` said that a newer epoch had the store | A waiting agent claimed the next entry as soon as the log was readable | That counts as success |
| A script's ranks ended up a step apart | With no checkpoint, `kedge files restore` waits for nobody. The first ranks began their save, whose run fenced the last rank's restore; the job was relaunched over half-written directories | A fenced restore asks the leader whether its own launch fenced it, and whether the job has never saved |
| `kedge run` never named a killed node | The node died while the job was down for another reason | Losses between launches are reported |
| A rank missed that its agent had stopped | Probably a child between fork and exec, holding a copy of the socket | The agent calls `shutdown` before `close` |
| With one domain, `kedge_wait` gave a skip or an error | A rank that called late was answered by the checkpoint call, and the wait repeated that | The answer says when one domain was the cause |
| The demo had a data race | Headings were printed outside the lock | They take it |
| The baseline lost -33% of its runtime | The test asserted the sign of a difference between two timings | It checks the figure against the two times |
| A killed process was still asleep | Probably a reused pid: there were 32,768, and many short processes | The test holds the process's `/proc` directory open |

For the late restore, keeping the run's ID for the next command was considered first. It fails with several ranks
on a node: one that is between two commands looks like a rank that has left, and the attempt is skipped.

## One run ID, two programs

The leader repeats a run's choice of checkpoint, so that a slow rank gets the same answer as the others. A second
program under the same `KEDGE_RUN` therefore heard "no checkpoint yet" after the first had saved, and was refused only
at its first checkpoint. A true rank can never see a saved call that it has not made, as a commit needs every rank, so
the agent now refuses the probe on that evidence.

Adding a random suffix in `kedge_open_mpi` would let such a script work. It was left out: the script of a launch that
has been replaced could then fence its successor.

## Cost

On two cores with an empty build cache, `.ci/run` took 12 min 40 s, of which 77 s was the build, 45 s the linters and
about 70 s the build with the race detector. It used 20.5 minutes of processor time, so testing more packages at once
could gain little. Every program with the race detector slept for a second at its exit, and `go test` repeated the
linter's vet; both are now off.

## Twenty runs of the whole suite on a loaded machine

The suite ran as CI runs it, on 16 cores at `nice 10`, at load averages of 30 to 190, while the code changed. Twelve runs passed. The other
eight had three causes, and none was a wrong assertion.

| Runs | Test | Cause |
|---|---|---|
| 2 | `TestLossOfTheFirstNode` | The guard [lost its beats](launch.md#the-guards-requeued-a-healthy-job). It has not failed since the guard was rewritten. |
| 5 | `TestEachBenchmarkReportsItsFigures/pair` | A drain of 2,000 s over 512 KiB made a store of 262 B/s, from which a restarted node could never read the log. The rate now has a floor, and the wait a limit. |
| 1 | `TestUnderTheRealLeader` | A leader 40 ms old chose a durable checkpoint before a living holder had reconnected, so a reader went to the store. |

## Tests that failed on a right product
Two tests failed once in CI after many good runs. One waited for the first partner, although a hedge had given the copy to the second. The other forbade the word "Killed"
anywhere, and Slurm had killed a rank. Repeating the whole suite found little more. Stressing single packages did: with their processes stopped at random, on 4 cores, and with a disk
frozen for 1 to 3.5 s. That showed six more faults of tests, and two of the product. `kedge run` took a backlog of saves for a job that ignored the advice to stop,
and a local cluster took a forked child's inherited listener for its store. A property test that failed now and then was right too: a copy in memory could exceed the cap.

Those runs also showed a watched rank that [outlived its `srun`](launch.md#ranks-that-outlived-their-srun), which is fixed, and an `mpirun` that
[hung after its ranks](launch.md#a-launcher-that-hangs-after-its-ranks), for which no safe rule was found.

`TestAFinalExitStatus` made two assumptions about time. Stopping the agents or their srun for 2.5 to 7.5 s broke both, and the product was right each time.
Stalls of 4 s at the agents' start broke neither.

- It forbade a killed agent. But `kedge run` signals agents that have not ended 3 s after the drain, which loses nothing, and it cannot tell a slow one from a dead one.
  The test now keeps those signals from the agents' srun, and waits for the step to end by itself. It fails if the tether is broken. A unit test checks that the rope is closed before any signal.
- It forbade a second launch. But a rank that fails while a node is lost, or the cluster is silent, is not blamed. The test now allows one more launch for each such line in the log, and no other.

The test of a stalled `srun` failed three times in about 30 runs. Both logs that were kept show a rank of the plain MPI program jumping to a null address as it started, before any fault.
That resembles Open MPI's issues 11438 and 12495, where a rank crashes in `MPI_Init`, but we got no stack. The test had one rank on a node, and `--max-failures 1` to show that
the stall counts as no crash. It now has two ranks on a node, like the other test of that program, and asserts that no launch failed to put the checkpoint back. It then passed 42 runs of 42, 14 at a time.

A local cluster once started no agent in place of one that it had just killed. A process that was being reaped passed for a living one, since Linux then shows the state `X`. That cause was inferred, and `TestAProcessStaysEndedWhileItIsReaped` shows it.
