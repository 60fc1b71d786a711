# One rule for watched sets

## The problem

Up to 0.4.0, `--watch` inferred a program's intent from the order and times of its writes: which pointer went with which set, which slot was newer, how long an output
was when a set was begun, and whether a shorter file was a stump. Each better guess made a new wrong one, and 23 bugs were open. Several came in pairs of programs that make the same
writes and need different answers, such as `watch-logs-after-its-set` and `watch-logs-before-its-set`. No observer can serve both, so the interface had to change.

## The choice

The rule in [the manual](../docs/reference/watch.md) judges only facts that stay true: a later name exists, a marker exists, an output has a later record. Looking late can delay or
miss a save, but cannot change it. A model designed it, and first tried it as a sketch in Python. The figures for the other options come from those trials.

| Option | Why not |
|---|---|
| Intercept the program's calls | It sees order but not meaning. Seccomp cost 9 µs an open, cannot be nested with a rehearsal's, and failed 18 of 100,000 `fopen` calls under a 100 Hz timer. A preloaded library misses static programs. |
| Freeze the program at a good moment | None is known. MITgcm opens each pickup ten times, and `lagging-pointer-names-input` has no good moment at all. |
| Offer only `kedge files` | It is exact, but each checkpoint costs a restart. It remains the way for programs that reuse names. |

Watchers list their own directories, and tell the Session only that something has changed. The Session then asks all of them. `srun` copies its input to every task, so an order for each node
costs the square of the nodes. An order that is the same for all is now sent once. That was reasoned, and not measured at scale. inotify is left only for renames to a fixed name, and for reads of a restored set.

## Where the code departs from the sketch

- **The start note stays.** The sketch copied the starting set into its store, and moved aside all else that matched. That would take away an input of another layout, such as OpenFOAM's `0/`, which has no `phi`.
- **A first set is compared with the largest before it**, and not with the nearest. Otherwise `only-stumps-after-step-0` would save its second stump for being like the first.
- **A file counts for every pattern that matches it.** So `{time}/phi*` beside `{time}` says which directories are the solver's, and 97 lines that knew OpenFOAM's habits could go.
- **A built-in check keeps the count of files**, since it cannot notice a missing one. No check excuses a rank or node that has no file at all.
- **Only sets that are not whole end a job at the third.** Those that wait for a record, a close or room also get a minute, or a slow watcher would end a fast program.
- **A fixed name's size is not judged**, since GROMACS's whole checkpoints vary. That gives up a protection of 0.4.0: a stump that GROMACS renames into place after a failed write is saved, unless the job has the recipe's `--check`. That was [undone](watching-real-models.md#gromacss-checkpoints).
- **Falling labels need some history.** The first version compared files' times with the node's clock, and would have ended a job whose user touched an old set. It now compares a sample of one file's bytes in each old set,
  and a new old label's time only with the checkpoint's own file. A touch counts only if the program has not read its set.

## The property test

`rule_test.go` runs the real Session and watchers on two nodes' directories, with a stand-in for the client library. Three ranks drift, and make their changes between any two orders.
A seed picks preallocation, late closes, buffered or late logs, purges, markers, stumps, an input, kills and lost disks.

| Run | Result |
|---|---|
| Without the later label, the test for open writers, the sizes, or the later record | Each gives a torn set or a wrong log within the first seven seeds. The test keeps checking that. |
| 1,000 seeds of the rule as first written | Seed 949 saved a torn set. |
| 2,800 seeds after the fix | No flaw in 15,291 resumed launches |

In seed 949 the job had no checkpoint, and two sets in a row were met with the same file purged, so they looked alike. That case had been thought of, and wrongly judged too unlikely.
A first set is now passed over if a later one has finished more files. Two other findings were the test's own faults. Its program at first outran the watchers, so
few launches resumed. Its stand-in also told one node that a set was saved before the other had committed.

An output is searched at 242 MB/s on one core of a busy machine (`BenchmarkScan`, 34-byte lines), and each byte only once.

## Size

The aim was about 3,000 lines. The package went from 6,351 to about 4,470, or 3,790 without comments and blank lines. The estimate had allowed 500 new lines, but each decision has a half in the Session and a half on the nodes.

| Part | Lines |
|---|---|
| Listing sets, judging them, the first start, pruning and falling labels | 1,210 |
| The Session, the watchers, their messages, and staging | 1,070 |
| Putting a set back: the start note, the fence, leftover processes and forged names | 810 |
| Outputs | 440 |
| Patterns and refusals | 400 |
| The fixed name, and whether a set was read | 350 |
| Exports, and 0.4.0's checkpoints | 180 |

The start note (200 lines), the check of falling labels (110), that of reads (125), the running sums (90) and the report of unmatched names (60) are not part of the rule.
Each was weighed for deletion, and each alone stands between some mistake and a silent loss. Even without all of them, the package would have 3,900 lines.

## Not closed

- A false declaration can give a wrong answer: a mark in other units than the label, a lax `--check`, a pointer that the script does not rewrite, or ranks a whole set apart with no `{rank}`.
- Without `--check`, Kedge cannot see damage that keeps every size, two equally short first sets, or a short only set.
- A program that opens a set again to fill it, after it has begun the next, breaks the contract and needs `--done`. It is [now noticed](bugs/saved-set-reopened.md). One that [keeps it open](bugs/death-closes-torn-set.md) is covered.
- NFS and Lustre were only reasoned about.
