# Tests that failed now and then after 0.6.0

## The problem

Each of several whole runs of the CI failed in one to three tests, and each time in others. [The earlier work](steady-tests.md) had been done on half as many scripts.
A model repeated the newest tests on a machine with a load average of 100 to 550, and traced what failed.

| What ran | Failed |
|---|---|
| All 1,930 scripts | 1 |
| 203 of the newest and the Slurm scripts, with stalls of 2 s | 7. In 5, and probably a sixth, an agent that stood still was rightly called dead. |
| 530 scripts that are new since 0.6.0, with stalls of 0.7 s | 6, none for that reason |
| The 55 planted bugs of `internal/lab/chaos` | 1 was missed |
| 60 of the CI's 62 fault scenarios, most of them once | None |
| The Go tests with the race detector, once, but for four packages that were cut short | None |

So a stall that is shorter than the verdict on a death finds more. One of 2 s mostly finds that verdict.

## What a quiet machine can meet

| What failed | Cause | Change |
|---|---|---|
| Watched jobs gave up, since their own node was "on another machine" | The four Slurm scripts of shrinking loaded Slurm by way of another part. So they had no namespace for the host name, and the first of them renamed the machine in the middle of the stage. Only a machine's first run could show that. It showed here when the name was put back. | The sandbox has a host name of its own, and `slurm.sh` refuses a script that does not name it. |
| `required-call-waits-for-rule`, in 8 of 152 runs with stalls | [A fault of the product](bugs/required-call-after-skip.md). | It then passed 120 runs of 120. |
| `ecflow` | `timeout` sends its signal to the script, and then to its group. The second one killed the script's report of the abort, so ecFlow never tried again. In a small copy, 37 of 60 reports were sent. To ignore the signal within the exit trap gave 57. | The example traps `SIGXCPU`, and so reports after Kedge has stopped. |
| `rate-limit-delays-relaunch` | Slurm printed a step's end twice, which made the bound negative. | Each step counts once. |
| `watch-undrained-end-called-finished` | Step 10 may reach the store before step 20 is saved. | The set-up asks only that 20 is the newest. |
| `watch-checksum-hides-lost-input`, whose four siblings have the same race | One unbroken run of a rehearsal saved the set that the model had brought in, and the other passed over it. | The model waits for that save. |
| The planted `cache-unread` was missed in 1 of 10 runs of `third-wiped`, and 1 of 9 of `third-power-cut` | The first guess was that the job had needed no fall-back, so `third-power-cut` now repeats its loss until it has one. That caught 23 of 24. The loss could also come just after the drain, when as few as 6 of the 18 copies had become caches. | It also waits for 13 caches. It then caught 20 of 20, and 10 runs without the bug passed. No plant now tries the check in `third-wiped`. |
| `rehearsal-recalls`, in an ordinary user's `make test` | One rank refused its set-up and dropped the node's. The other then said that its own could not be fetched, and the rehearsal gave that as the reason. | A rank that comes after a refusal points to it. |
| The planted `keepers-hold-one-copy` was missed in a whole run of the CI | By the code, it showed only if the lost rack had a bundle's one copy, before its repair and its drain. The plant also ended its own fetches, so that on two cores the allocation did not shrink in 7 runs of 16. | The plant leaves those alone, and `shrink` also asks the leader how many bundles are short as the other nodes go. The bug was then caught in 48 runs of 48, and 52 runs without it passed. The plant no longer shows that the loss alone would catch it. |
| `staged-same-tick`, whose 85th launch was refused as a run that had been replaced | Most likely it drew a run ID for the second time; the earlier ones were not logged. A subshell seeds `$RANDOM` from the clock and its process ID, and 4,000 subshells gave four repeats. | Such IDs come from `$SRANDOM`, which gave none. |
| The tests of `internal/node/agent` panicked | A stopped agent logged a line after its test had ended. Which line is not known. | Such a line is dropped. |

## The 53 ms of `lent-cores`

A call beside a frozen agent was charged 0.553 s, of which 0.5 s were its wait. The library was the suspect, and then a Go runtime with only one thread. Both guesses were wrong.
We timed the call and the step after it apart, with three copies of the scenario on four cores. Without its waits for a core, no such call took more than 451 ms, against a wait of 450.

The rest was in the recording rank's own step. Go preempts a goroutine after 10 ms. If that is locked to its thread, the thread sleeps until another has got the core and woken it. The recorder excuses a wait for a core, but not a sleep.

| The step of a rank in `copy` mode | Steps | In which the thread slept | Most time unaccounted for |
|---|---|---|---|
| As it was | 183 | 168 | 64 ms |
| Not preempted | 224 | 5 | 4 ms |

The step is now not preempted, and the limits are as they were. That failure's own record was not kept, so this is a cause of the right size, and no proof.
`full-nodes` and `lent-cores` still bind their ranks to the same cores when they run together.
One narrow case is judged less well: if a collection begins while the step hangs for good in a write fault, the rank stops recording how long that has lasted.

## What only an overloaded machine meets

- An agent that stands still for 2 s costs a launch. The scripts of bad nodes, which count launches, now have a heartbeat of 4 s. `lost-rack-booked-as-change`, `last-srun-refused` and `ecflow` kill nodes, and so keep the default.
- With four scenarios on two cores, `cache-unread` was still missed in 1 run of 15, with all its caches in place. By the code, the next checkpoint's drain may by then have written the bundle that was lost.
- At a load of over 500, `TestARunThatDoesNotContinueIsRefusedUntilItMeansIt` lost its leader, which had been silent for seconds.
- `internal/adapt/watched` took 666 s with the race detector, of the 840 that it is allowed. Its tests change the working directory, so they cannot run side by side.

## Not traced

- `fortran-wait-repeats-unrecorded` hung once, with stalls and at a load of over 400. It left no log, and 470 more runs with stalls passed.
- `TestHours` failed once at such a load, as it built or listed its tests. The message was lost, and the next run passed.
