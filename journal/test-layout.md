# Filing the script tests by subject

## The problem

Release 0.4.0 had 784 scripts in `test/bugs`, in 16 directories named after whoever had found the bug. They used 22 shell libraries,
and about 140 used none. There were seven files called `rank.c`, in five dialects. The word `run` had four meanings, `up` three and `build` six.
So a change such as `kedge init` meant editing every library and every loose script, and nobody could run "the tests of rollbacks".
All of them were skipped without root, though three quarters need none. The runner tried a script five times if its set-up failed.

## The layout

A script's first directory says what it needs (`e2e`, `upgrade`, `privileged`), and its second what it is about. All lie at one depth,
so one line loads the library from anywhere, and a script can move without an edit. The journal names scripts without directories for the same reason.

| Choice | Alternative | Why not |
|---|---|---|
| A script names the parts that it wants, as in `lib.sh own-mounts agents` | Load every function | Scripts define over a hundred names of their own, and each would have hidden one of the library's in silence. With parts, about 20 clashed, and were renamed. |
| `at_exit` and `first_at_exit` | Each script's own `trap` | There were about 70 different ones, and each had to repeat the library's. Two hooks are needed, since a frozen disk must thaw before the kill, and be unmounted after it. |
| The runner is a command | Subtests of `go test` | Those cannot be ordered, and are chosen by a regular expression, not by a path. |
| A long script says so in its header | A file of timings | Every new or moved script would touch that file. Only the 50 or so over 40 s matter. |
| One rank with settings (`NOWAIT`, `OPTIONAL`) | Rewrite each script's words into one dialect | Many words come from `seq` or from variables, where a wrong one would weaken a test unseen. |

The one rank is stricter than two of the old ones: it checks every byte, and fails if one is wrong. One of those checked nothing, and one only printed a remark.

## How the move was checked

A program rewrote the scripts. It renamed commands and variables in the syntax tree that `shfmt` gives, so that comments and
the models in here-documents were left alone. A script that still passes proves little, so old and new scripts were also run on releases that have the bugs.

| Release | Scripts | Result |
|---|---|---|
| 0.4 | all 784 | All but 17 gave the verdict that was due. Those 17 were mended, as told below. The privileged ones among them were then run again on the new code only, and not on 0.4. |
| 0.3 | 90, at random | The same verdict for each: 56 wrong, 30 right, 4 not set up. |
| 0.2 | 100, most with another rank or preamble than before | The same for 95, of which 69 are wrong. Five Python scripts no longer set `KEDGE_LIBRARY`, which only that release and 0.1 need. |

The last line of each unprivileged script's output was compared too, and no script had come to its verdict by another branch.

The rewrite's own faults were a program built in the wrong directory (7 scripts), a variable of the runner that two scripts used for something else,
agents started with the old arguments (3), a missing include, and a script about a static library that was now linked with the shared one too.
That last one *passed*, and was noticed only because its bug was open. Another passed and left five agents running, since it had disowned them; a look for orphans found it.

## What five tries had hidden

The scripts ran once each, at load averages of 50 to 185 on 32 cores.

| Script | Cause | Change |
|---|---|---|
| `upgrade-passes-over-own-counters` | Its header did not ask for a release in the runner's words, so it fell back on a directory of one machine. | It asks for 0.3. |
| `unheard-save-deletes-saved` | Under load, slow copies were made again on the old nodes, which then had a checkpoint that they were to lack. | The script removes one of its bundles. |
| `stand-in-drops-shellopts` | `srun` lost the output of tasks that it killed. | The tasks write to a file. |
| `unpinned-comes-back` | It killed a node that might not have its record yet. | It waits for the record. |
| `million-regions-memory` | It asked for the list once, with 3 s to answer. | It waits for the list. |
| `equal-rack-cut-off-stops-saving` | It allowed three skips. The rule is three blames for each node, and a skip does not blame a node that has just tried another partner. | It counts the blames. |
| `slow-after-outage-overruns` | [A bug of Kedge](bugs/hedges-halve-slow-drain.md), in a third of the runs, which the script put down to a slow machine. | The bug is fixed. |

Searching for privileged commands missed three scripts that need root. Only a run as an ordinary user found them.

## Time

The scripts take 10,600 s one after another: 6,250 s in `e2e`, 3,890 s in `privileged` and 470 s in `upgrade`. They ran 16 at once, in the order of their names.
They now run 40 at once, longest first. `e2e` and `upgrade` together took 221 s on the loaded machine, and the longest script alone took 205 s,
so more jobs would have gained nothing. CI runs all three directories in one pool, so that it waits for one long tail and not three.

The scripts start after the Go tests. Some of those measure pauses, and 40 clusters that start at once are a burst of load, so an overlap was not tried.

Earlier releases are built side by side before the first script, and are kept by commit. Before, the first script to need one built it in one of the 16 slots, and the others that needed it waited in theirs.

The planted bugs had never run in CI. The first run found two that the simulation missed.

## The first whole run

CI ran whole at load averages of 150 to 210 on 32 cores. Four of 796 scripts failed, and two Go tests that pass on an idle machine.

| What failed | Cause | Change |
|---|---|---|
| `TestStepsThatBeginAgainAreNotCalledSaved` | A race in Kedge. An old set that was rewritten between a commit and its release went unreported. | The watcher goes by the newest set that it has found finished. |
| `TestAProgramThatKeepsOnlyItsLastSet` | Each set lasted 0.3 s, and none of 167 could be copied in that time. | Later sets last longer. |
| `backup-takes-later-rollback` | It killed the agents before they had the rollback's record. | It waits for the record. |
| `squeeze-hands-over` | The job had 13 s to grow before the disk had the copy. | The disk takes 4 MB/s and not 25, and the same handover must be logged. |
| `squeeze-hands-over`, again | A write stalled before the job grew, so the agent gave up its copy under another message. A disk of 400 KB/s shows that. | The disk's own counter must show that it never took the copy. |
| `pin-owed-while-store-is-away` | Rank 1's call could return first, and rank 0's silence passed for success. | It reads both ranks. |
| `store-readonly-agents-exit` | It counted four of three agents, most likely by a PID that had been reused. | It compares start times too. |
| `lookout-dies` | One rank wrote three sets before the other had begun, which the limits forbid. | Its ranks keep in step, as do those of three scripts like it. |
| `coupled-survives-kills`, `openfoam-survives-kills` | After the batch host was lost and its job requeued, Slurm kept the next job pending beside idle nodes, in four of eight runs. | `scontrol reconfigure` comes between the jobs. Eight of eight passed. |
| `old-log-accepted-hides-drain` | Most likely only a temporary file in its copy of the log named the drain. Such a log gives the same failure. | It looks only at finished entries. |
| `orphan-writes-on` | It killed `kedge run` before the first save. | The model waits for that save. |
| `pins-take-memory` | Its output was lost. But a log write of over a second makes a pin return `KEDGE_UNRECORDED`, and that ended its model. | It goes on after that result, as do two other models. |
| `TestAHungRunIsRelaunched` | Three launches in a row took longer to start than its `--hang-after`. | More may fail, and the message must follow the stop. |
| `private-directory-opened`, `watch-short-varying` | The model crashed a fixed time after a set. | It also waits for the save. |

The last two suggested a whole kind, so all 136 scripts on watching were run with a watcher that sleeps for a second at each look for open files. Fifteen failed.
Ten now wait for their save, and pass with a sleep of 0.85 s. The other five passed under the real load:

- `openfoam-function-object`, `mapped-set-called-unread` and `writable-mapping-called-unread` needed saves while a model ran at its own pace. They now wait too.
- `unsaved-notice-voids-durable` once failed in its set-up, and not in 48 more runs. It killed two holders straight after a save, and then needed them to have its record, though any two of eight nodes may have that first. Deleting their records gives the same failure, so it now waits for one.
- `full-spare-cannot-restore` was tightened to demand that step 2 is saved, and that was wrong. The step fits only if the spare gives up the newest checkpoint, which it did only before the leader knew of the store's outage. A reported skip is allowed again.
- `TestTheAlertsFollowAJobThatRunsOutOfNodes` allowed no blame for a healthy node. Once, the launcher ended a rank there in the middle of a snapshot, which counts as a skip. The first answer was to allow that line, but a second reader saw that the status was wrong. It now blames no node for such a skip beside a dead one.
- `brought-input-moved-aside` and `brought-directory-moved-aside` show a weakness of Kedge. A watcher has one second to end its [start note](start-note.md).
  If it is slower, its launch counts as having died, and input that is moved in within 3 s passes for that launch's and is set aside.
  That is [an open bug](bugs/input-brought-just-after-death.md). The first guess was that `kedge run` exits before its watchers. But both scripts pass with a sleep of 0.85 s, so no wait was added.

The simulation missed the planted bugs `unsynced-commit` and `members-unheard-of` in 300 seeds, and so did all the coordinator's tests. Each now has a test of its own.

The coordinator's tests took 424 s, mostly in syncs of their stores. Those now lie in memory. Without the race detector, that took them from over 190 s to between 13 and 32 s.

In the second run, at load averages of 40 to 130, two scripts failed. `rehearse-keeps-tmpdir` skipped a set, so it and two like it now wait for each save.
`inherited-acl-locks-out` found a temporary file that was open to others. By the code, an agent that exits between the file's creation and its `chmod` leaves one, and it is empty.
The script now allows an empty temporary file, and nothing else.
