# A check of the tests that changed after 0.6.0

The fixes after 0.6.0 changed about 550 files of tests. A model that wrote none of those changes checked whether each still has its trigger, and is as strict.
Twelve tests had become weaker while they went on passing. Eight of them had not been edited at all. All were mended, and none then showed a bug in the product.

## How it was checked

The model read the whole diff of the scripts, the Go tests, the history checker, the fault suite, the simulation and both lists of planted bugs.
A diff cannot show a trigger that has stopped firing, so it also measured three things, on a busy machine:

- It ran 234 watch scripts and 24 scripts about backups and new stores twice: as they were on 0.6.0, and as they are now.
  Both builds counted their covered lines. For each script it compared the verdict's sentence, the resumes, the reasons for giving up, and the rarely reached lines.
- It switched the comparison of sizes off in both builds, and ran 33 scripts about stumps and tiles. Each one that failed on 0.6.0 fails now, and so do four more.
  Eight runs reached this experiment's limit of 50 s, and counted as failures.
- It planted "any later label finishes every part" in both builds, and ran the two scripts about ranks that drift apart.

The first guess was that the 60 scripts which were given `--check 'test -s "$1"'` had lost the comparison of sizes. None of them is about sizes.
The harm came from the other flag, and from the clock.

## What had become weaker

### IDs no longer come twice, so unchanged scripts lost their triggers

Timed epochs keep IDs rising across a backup. A clock that was once fast still makes them repeat, so the code for that case stays, and needs its tests.
The scripts that asserted their trigger failed, and were ported. Those that only described it went on passing. These now call `clock_was_fast`:

| Script | What it had lost |
|---|---|
| backup-old-nodes, lost-log-takes-other-side, second-backup-has-higher-ids | The abandoned work no longer had the higher IDs. The second script no longer came to a fork at all. Each now asserts the order. |
| backup-foreign-gap | The job's own checkpoints no longer lay in the foreign gap. It now asserts that they do. |
| reader-takes-next-experiment | The two stores had other IDs, so the reader said "not found" and never compared them. It now asserts that they are equal. |
| output-of-later-epoch | The output's epoch was never the later one, and `checkEpoch` never asked the store. |
| backup-rollback-ignored, backup-after-reset | The store's next epoch was later than the nodes' records. That is now the usual case, so each keeps it, and has a twin `-with-fast-clock`. |

### The late commit hides a flaw in the rule for a finished set

With a size as its check, a job's set is held until two later ones are begun. That is a second guard, which a job with a real check does not have.
`slow-rank-torn` and `watch-drift-without-rank` were given a size. With the planted bug, both fail on 0.6.0, and both passed here.
Each now has a twin `-with-check`, which fails with that bug. The second script also accepted a refusal after a set with one rank's file had been saved, and no longer does.

The random trials in `rule_test.go` had lost the same path, so `TestNoLaunchOfACheckedJobStartsFromATornSet` runs a third of their seeds with a command.
With all the seeds, it took 65 s under the race detector. Of three planted bugs, that version caught the two that the old test catches too. Neither notices if a later set's files are not counted.

### Others

- The simulation's `checkLastCopy` became stricter for most checkpoints, but began to excuse a pin's second copy on a node with little memory. It no longer does.
- `watch-thawed-program-appends` now passes because the output's name is hidden. It had been the only test of going back when an old rank makes the labels fall,
  which is still the rule for an output that the launch begins. `watch-thawed-program-appends-to-new-output` tests that, and fails if the job is ended instead.

No test reached the refusal of a starting set that has lost a file any more, since its tests now meet an earlier one. `TestAnInputThatHasLostAFileIsRefused` does.

## Verdicts that changed with a rule, and were accepted

| Rule | Tests |
|---|---|
| No copy goes unlooked or unaccounted for. These are stricter. | `TestNoCopiesGoIfTheStoreCannotBeLookedAt`, `TestUnknownCopiesGoForRoomOnlyAfterARollback...`, `TestCopiesThatAnAbsentNodeMayVouchForStayThough...`, and the simulation's `gaveUpForRoom` |
| IDs follow the clock. | `number_test.go`, the simulation's check of IDs, second-recover-repeats-ids and second-backup-hides-nodes-work |
| A wait repeats `KEDGE_UNRECORDED`. | pin-while-store-away, unrecorded-pin-drains and `TestAPinIsOwedUntilItIsSaved` |
| A watched job declares its start. | renamed-last-set-needs-check, leftover-slot-state-with-label-wins, watch-torn-input-has-no-marker, watch-reads-strangers-aside, watch-brought-output-cut, the three `*-moved-aside` scripts about input, and the five that use `late-input.sh` |
| A resumed launch finds its rows. | new-titled-file-stops-job, new-file-with-title-never-resumes, quiet-stop-at-primer-never-resumes, primer-costs-no-row, c-stream-repeats-header and closed-pipe-is-accepted |
| The program declares a flush. | c-stream-called-ofstream, empty-c-stream-strands-job and unused-stream-pause |
| The user answers a question. | carried-store-keeps-abandoned-rows, copied-job-cuts-finished-output, watch-rounded-record-differs, warned-helper-bars-finish, fortran-empty-array-refused, and the SCR scripts about edits, dumps and inherited files |
| Only a rehearsal can tell. | python-loads-into-copy, own-buffer-loses-rows and remote-script-holds-output |
| The promise was misworded, or permits a skip. | unmoved-block-keeps-stale-halo and resized-state-never-saves |
| The test raced. | halt-in-last-drain-requeued, full-spare-beside-store and outage-pins-block-restore |

`TestALongListOfHostsIsCutBetweenNodes` demanded a line for each rank, which was the bug. It has a successor, and no other unit test went without one.

## What stays weaker

- An agent of 0.6.0 that meets a newer store waits and logs, where one of 0.5.0 exited. So `last-release-meets-new-cluster` no longer demands an exit.
  `old-agent-claims-epoch` no longer sees the job taken back from another release, since that claims nothing. Released code cannot be changed.
- `catalog-grows-with-keep` allows 20 MB over 120 checkpoints, and no longer projects. A unit test projects the heap instead.
- `resized-state-never-saves` now runs alone. The planted bugs `closed-is-complete` and `hasty-refusal` have become coarser.
- None of the compared scripts now reaches `begunAnew`, or the refusal for an output and a set that were both brought, in `first.go`. Spares and `--start-from` come first, with right results.
- One limit in the promises has grown. While the store is down, a checkpoint that is not yet durable may be left with one copy, if the store has all its files.

## The last changes before 0.7.0

Another model, which wrote none of these, judged them by reading. It ran neither the tests nor the planted bugs.

| Change | Verdict |
|---|---|
| The simulation's `checkVerdicts` asks that a node has been dead for 2.5 s. | As strict for a node that was dead all along. It lets go only a death with no session that no leader could know of yet. A second kill does not start that time again. |
| `rate-limit-delays-relaunch` counts each cancelled step once. | As strict. Another step's cancel would still lower the bound. |
| The set-up of `watch-undrained-end-called-finished` bears a durable step 10. | As strict. It still refuses step 30, and the verdict is the same. |
| The scripts of `ailing.sh`, and `model-bug-shrinks-job`, have `--heartbeat 4s`. | As strict. None of them kills or stops an agent. They no longer try an eviction at the default heartbeat. |
| The recording rank's timed step cannot be preempted by Go. | As strict, but for one narrow case. If the step hangs in a write fault for good and a garbage collection begins, the goroutine that tells of stalls stops too. |
| `third-power-cut` repeats its first loss until the job falls back, and the planted `cache-unread` uses it. | Stricter. Each round is judged as before, and five with no fall-back fail. No planted bug now tries the same check in `third-wiped`. |
| That loss also waits until most copies of the durable checkpoint have become caches. | As strict. The second loss, and that of `third-wiped`, can still fall just after a drain. |
| The models of `late-input.sh` wait for the save of a set that they brought in. | As strict. The verdicts are the same, and a set that is never saved fails the script. They no longer try one that is passed over. |
| The four scripts of shrinking have their own host name. | No verdict has changed. |
| The scenarios of shrinking expect no bundle to be short as the other nodes are let go. | Stricter. The planted `keepers-hold-one-copy` may now be caught by that count, which is the leader's own, before the loss. |
| Thirteen watch scripts give `--output-series`. | As strict. The two about a file that only seems finished reach the same rules with the flag. |

## What was only skimmed

The watch scripts that need Slurm, real models or an old release were read as diffs, and not compared by their coverage. So were the SCR and VeloC scripts, and all Go tests but those named above.
Scripts that were not edited were searched by their headers for triggers that need equal IDs, so one that depends on that without saying so may have been missed.
Tests that are new since 0.6.0 were not judged, except as replacements. Neither list of planted bugs was run.
