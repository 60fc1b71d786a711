# The journal

Each file here records one design decision: the problem, the options with their numbers, and the wrong turns. An entry describes the day on which it was written, so its paths, names and figures may be old. The [manual](../README.md#manual) describes the present, and [Directories in one order](ordered-directories.md) has the largest set of renames. [bugs/](bugs/) has an account of each bug.

| Status | Meaning |
|---|---|
| Stands | Kedge works this way. |
| Partly | Some of the design has changed, as the row says. |
| Replaced | Only the reasons are still of use. |
| Record | A measurement or a review, which holds for the code of its day. |

A model judged each status from the entry's opening, the later entries, the manual, and a search of the code for the names that the entry uses. Where the code disagrees, the code is right.

## Taking a snapshot

| Entry | Status |
|---|---|
| [The snapshot mechanism](snapshot.md) | Stands |
| [Huge pages](huge-pages.md) | Stands |
| [A call that does not wait for its agent](offers.md) | Stands |
| [Thousands of small regions](small-regions.md) | Stands |
| [Buffers that grow](buffers-that-grow.md) | Stands |
| [What a region means, and when a checkpoint is refused](regions.md) | Stands |
| [Which runs may push out saved work](continuing-runs.md) | Stands |
| [What a checkpoint has, and what a run has loaded](what-a-run-has-loaded.md) | Stands |
| [Files from the application](files.md) | Stands |
| [Finding the right agent](sockets.md) | Stands |
| [No call copies into new pages](ready-buffers.md) | **Partly.** A call that needs new pages now follows [buffers-that-grow](buffers-that-grow.md). |
| [Restoring on another layout](resharding.md) | Stands |
| [A sum that no order changes](a-sum-in-any-order.md) | Stands |
| [The C core, in parts](c-core-split.md) | Stands |

## Languages

| Entry | Status |
|---|---|
| [Bindings: the core must hold the program's own memory](bindings.md) | **Partly.** Fortran and Python now pass state by value: [state-by-value](state-by-value.md), [python-by-value](python-by-value.md). |
| [State by value](state-by-value.md) | Stands |
| [Python passes its state by value](python-by-value.md) | Stands |
| [Reading checkpoints from Python](python-reader.md) | Stands |

## Compression

| Entry | Status |
|---|---|
| [Compressing the drain](codec.md) | **Replaced**. New checkpoints use [codec-lanes](codec-lanes.md). This format is still read. |
| [A faster encoder, in the same format](codec-speed.md) | **Replaced** by [codec-lanes](codec-lanes.md). |
| [zstd in the pause](zstd-in-the-pause.md) | Stands |
| [Vector code for the codec, in the same format](codec-vectors.md) | **Replaced** by [codec-lanes](codec-lanes.md). |
| [Lanes: a format for AVX2](codec-lanes.md) | Stands |
| [Compressing a snapshot at once](compress-first.md) | **Partly.** Every snapshot is now compressed at once, in one pass: [tiles](tiles.md), [sealed-chunks](sealed-chunks.md). |
| [Decoding a chunk before it is stored](proven-chunks.md) | **Partly.** The check is now part of the burst: [tiles](tiles.md), [sealed-chunks](sealed-chunks.md). |
| [A burst in one pass](tiles.md) | **Partly.** The agent now also reads straight from a rank that lends its core: [a-save-on-full-nodes](a-save-on-full-nodes.md). |
| [One owner for a node's bytes](sealed-chunks.md) | Stands |

## Copies between nodes

| Entry | Status |
|---|---|
| [Choosing partners](placement.md) | Stands |
| [Rows of racks](rows.md) | Stands |
| [Reading a table of racks](reading-tables.md) | Stands |
| [Repair first](repair-first.md) | Stands |
| [Sending chunks: streams, chunk size and TLS](transfer.md) | **Partly.** Streams and the cipher have changed: [one-beat](one-beat.md), [wire](wire.md). |
| [The processor time of a copy between nodes](wire.md) | Stands |
| [When to give up on a partner](hedging.md) | **Partly.** A copy in memory now counts only on a diskless node, and a hedge goes on trial: [the-tail-of-a-save](the-tail-of-a-save.md). |
| [The tail of a save](the-tail-of-a-save.md) | Stands |
| [The store as the second domain](one-domain.md) | Stands |

## A node's memory and disk

| Entry | Status |
|---|---|
| [Memory and disk on a node](tiers.md) | **Partly.** A copy in memory now counts only on a diskless node, and [disk](disk.md) corrects the result for reused files. |
| [What the disk spends its time on](disk.md) | **Partly.** A save now waits for the node's own disk too. |
| [How much memory an agent takes](memory-budget.md) | Stands |
| [Memory that no rank is waiting for](memory-that-nobody-waits-for.md) | Stands |
| [Doing without a sick disk](sick-disks.md) | **Partly.** A sick disk's copies now go to another node's disk or to the store, and do not count in memory. |
| [A node that Kedge does not have to itself](shared-nodes.md) | **Partly.** Another job now deletes only copies that it has seen in their store. |
| [Disks that are memory](disks-that-are-memory.md) | Stands |
| [Showing that two nodes' disks are distinct](distinct-disks.md) | Stands |
| [Whose directory it is](whose-directory.md) | Stands |
| [A diskless node in 2.65 states](diskless-memory.md) | Stands |
| [The leader's rules for diskless nodes](diskless-rules.md) | Stands |
| [Splitting the agent](agent-parts.md) | Stands |

## Keeping off the ranks' cores

| Entry | Status |
|---|---|
| [Keeping the agent off the ranks' cores](cores.md) | **Partly.** Paced work now goes to one free core: [free-core](free-core.md). |
| [Working in bursts on a full node](bursts.md) | **Partly.** The burst stays. Its ring and early packs went with [compress-first](compress-first.md), and its beats with [one-beat](one-beat.md). |
| [One beat for the whole job](one-beat.md) | Stands |
| [One clock for the whole job](one-clock.md) | Stands |
| [One clock for all leaders of an epoch](the-epochs-clock.md) | Stands |
| [A burst on all cores, and paced work on one](free-core.md) | Stands |
| [An idle cluster that a coupled job does not feel](quiet-cluster.md) | Stands |
| [A hushed agent](a-hushed-agent.md) | Stands |
| [A save on full nodes](a-save-on-full-nodes.md) | Stands |
| [An even beat](an-even-beat.md) | **Partly.** A save now keeps to [a march](a-march.md). |
| [A march](a-march.md) | Stands |
| [A drain that rests](a-drain-that-rests.md) | Stands |
| [A drain to S3 on the longest beat](a-drain-to-s3-on-one-beat.md) | Stands |
| [What a slow drain costs a full node](cheap-drain.md) | **Replaced**. The test store's own protocol went with [a-test-store-that-speaks-s3](a-test-store-that-speaks-s3.md). |

## The leader

| Entry | Status |
|---|---|
| [Whole state in every message, and a leader that does no I/O](control-protocol.md) | **Partly.** Long lists now go as changes: [only-what-has-changed](only-what-has-changed.md). |
| [Sending and working out only what has changed](only-what-has-changed.md) | Stands |
| [Epochs, the store log, and never trusting a clock](epochs.md) | **Partly.** An epoch's number now follows the clock: [epochs-and-the-clock](epochs-and-the-clock.md). |
| [A crowd at the store](a-crowd-at-the-store.md) | Stands |
| [Epochs and the clock](epochs-and-the-clock.md) | Stands |
| [Who keeps the lease](who-keeps-the-lease.md) | Stands |
| [Membership by a quorum of disks](quorum-of-disks.md) | Stands |
| [Telling a full link from a dead node](failure-detection.md) | Stands |
| [Judging a death once](judging-a-death-once.md) | Stands |
| [Judging a node by its host](judging-by-the-host.md) | Stands |
| [Slow syncs, slow saves, and whom to blame](slow-store.md) | Stands |
| [Who needs new orders, typed store jobs, and pins apart from gaps](orders-and-jobs.md) | Stands |
| [The leader's packages](the-leaders-packages.md) | Stands |
| [8,192 nodes under a leader on one core](a-leader-on-one-core.md) | Stands |
| [A budget for the leader's step](a-budget-for-a-step.md) | Stands |
| [Every constant wait, at full size](constant-waits.md) | Stands |
| [A large leader's memory, and its rounds](a-leaders-memory.md) | Stands |
| [Summaries of old records](summaries.md) | Stands |

## Sick machines

| Entry | Status |
|---|---|
| [Deadlines that follow progress, and the node to blame](deadlines-and-sick-nodes.md) | **Partly.** The waits stand. Blame for skips is now part of [sick-racks](sick-racks.md). |
| [One record of health](sick-racks.md) | Stands |
| [Trying to break the record of health](sick-racks-under-test.md) | Record |

## What is kept

| Entry | Status |
|---|---|
| [Deleting only what is proven dispensable](deleting-only-what-is-proven-dispensable.md) | Stands |
| [One list of what is kept, and one gate before its copies go](one-gate.md) | Stands |
| ["Durable" has to be true now](durable-now.md) | Stands |
| [A pin is owed before its call returns](owed-pins.md) | Stands |
| [Looking for every kept file](patrol.md) | Stands |
| [Thinned retention](thinning.md) | **Partly.** The limit of eight waiting checkpoints went with [one-gate](one-gate.md). |
| [Silence is no proof, and room is made in order](silence-and-room.md) | **Partly.** Lack of room no longer costs copies whose record may be away, and the other steps pass [one-gate](one-gate.md). |
| [Pinning the last checkpoint before a blow-up](blow-ups.md) | **Partly.** A moving mask now follows [calm-points](calm-points.md). |
| [Which checkpoint to keep when a mask of NaNs moves](calm-points.md) | Stands |

## Restores and rollbacks

| Entry | Status |
|---|---|
| [A restore is a pipeline](restore.md) | Stands |
| [Only the leader says what a restore would take](the-leader-marks-the-choice.md) | Stands |
| [Reading ahead](reading-ahead.md) | Stands |
| [Remembered set-up](remembered-set-up.md) | Stands |
| [A cache of the newest durable checkpoint](a-cache-of-the-durable-checkpoint.md) | Stands |
| [A newer checkpoint that comes back](newer-checkpoints-that-come-back.md) | Stands |
| [Remembering what a run passed over](passing-over.md) | Stands |
| [A rollback takes effect once, and as a whole](rollback-once.md) | Stands |
| [A rollback drains its source first](rollback-drains-first.md) | Stands |
| [A fork is the operator's choice](forks.md) | Stands |
| [What `kedge recover` assumes](recover-doubts-history.md) | Stands |

## The store

| Entry | Status |
|---|---|
| [Stores without hard links](stores-without-links.md) | Stands |
| [S3 at scale](s3-at-scale.md) | Stands |
| [The shared store and its stand-in](store.md) | **Partly.** The directory's rules stand. The test store and its stripes went with [a-test-store-that-speaks-s3](a-test-store-that-speaks-s3.md). |
| [A store in S3](s3.md) | Stands |
| [A test store that speaks S3](a-test-store-that-speaks-s3.md) | Stands |
| [A limit on a request's silence](silent-requests.md) | Stands |
| [How many nodes use the store at once](drain-slots.md) | **Partly.** The stripes have gone: [the-stores-rate](the-stores-rate.md). The tuner is new: [large-bundles-in-time](large-bundles-in-time.md). |
| [How checks share the store with drains and restores](checks-share-the-store.md) | Stands |
| [Large bundles in time, and streams that wait](large-bundles-in-time.md) | Stands |
| [A store with several gateways](gateways.md) | Stands |
| [A cold read from its first seconds](a-cold-read.md) | Stands |
| [The store's rate, and what a drain costs](the-stores-rate.md) | Stands |
| [Only `kedge init` makes a store](making-a-store.md) | Stands |
| [Credentials that a purge deletes](purged-credentials.md) | **Partly.** The identity no longer comes from the credentials: [store-identity](store-identity.md). |
| [A store's identity](store-identity.md) | Stands |
| [One view of a store](one-view-of-a-store.md) | Stands |
| [One way to resolve a path](paths.md) | Stands |
| [Power cuts in unit tests, and names on Lustre](power-cuts.md) | Stands |
| [Commands without agents, and on a full store](commands-without-agents-and-on-a-full-store.md) | Stands |
| [Commands after the agents have ended](ended-agents.md) | Stands |

## Launching

| Entry | Status |
|---|---|
| [Relaunching a job](launch.md) | Stands |
| [Legs, for workflow tools](legs.md) | Stands |
| [A leg finishes on evidence](leg-evidence.md) | Stands |
| [Evicting bad nodes by experiment](bad-nodes.md) | Stands |
| [Going on with fewer nodes](fewer-nodes.md) | Stands |
| [One choice of the next launch's nodes and size](the-next-launch.md) | Stands |
| [Ending all that a launch has started](leftovers.md) | Stands |
| [Judging the end of a job](judging-the-end-of-a-job.md) | **Partly.** Status 0 needs more evidence since [a-verdict-from-evidence](a-verdict-from-evidence.md). |
| [A verdict from evidence](a-verdict-from-evidence.md) | Stands |
| [One way out of `kedge run`](one-way-out.md) | Stands |
| [One function decides how a run ends](one-ending.md) | Stands |
| [What a guard decides](what-guards-decide.md) | Stands |
| [The last drain and the deadline](the-last-drain.md) | Stands |
| [The lead before a deadline](the-lead-before-a-deadline.md) | Stands |
| [Settings name their command](settings.md) | Stands |
| [Scripts say which commands Kedge places](kedge-launch.md) | Stands |
| [An escort for each task](an-escort-for-each-task.md) | Stands |
| [Placing ranks under Slurm and MPI launchers](placing-ranks-under-slurm.md) | **Partly.** Large jobs now follow [placing-many-ranks](placing-many-ranks.md), and scripts follow [kedge-launch](kedge-launch.md). |
| [Placing hundreds of thousands of ranks](placing-many-ranks.md) | Stands |
| [PBS](pbs.md) | Stands |
| [Ensembles](ensembles.md) | Stands |

## Changing allocation

| Entry | Status |
|---|---|
| [Handing the job from one allocation to the next](hand-over.md) | Stands |
| [Keepers, and an allocation that shrinks](keepers.md) | Stands |
| [Who holds undrained work](who-holds-undrained-work.md) | Stands |
| [The launcher's side of a change of allocation](changing-allocation.md) | Stands |
| [A small job of keepers](small-job-of-keepers.md) | Stands |
| [A chain of Slurm jobs](chains-in-slurm.md) | **Partly.** A late successor now stays: [several-successors](several-successors.md). |
| [Several successors, and whose turn it is](several-successors.md) | Stands |
| [Few calls to Slurm, and patience with it](calls-to-slurm.md) | Stands |
| [The loss of `kedge run`, outside Slurm](losing-the-launcher.md) | **Partly.** Agents now learn of it as in [winding-up-by-orders](winding-up-by-orders.md). |
| [Agents hear in their orders when they may end](winding-up-by-orders.md) | Stands |
| [Trying to break the launcher's new features](breaking-the-launcher.md) | Record |
| [A hook for people](telling-people.md) | Stands |
| [Why a hand-over stands still](standing-still.md) | Record |

## The status and the plan

| Entry | Status |
|---|---|
| [What an operator is shown](operating.md) | Stands |
| [Status that is true when the job stands still](status-truth.md) | Stands |
| [What the status knows of a job that is not running](what-the-status-knows.md) | Stands |
| [The whole job's runtime lost](runtime-lost.md) | Stands |
| [Checking the plan's runtime lost](plan.md) | **Partly.** The plan now counts node-hours, and is checked against [campaign](campaign.md). |

## Rehearsals

| Entry | Status |
|---|---|
| [A rehearsal](rehearsal.md) | **Partly.** It now kills the job more than once: [what-a-rehearsal-tries](what-a-rehearsal-tries.md). |
| [What a rehearsal tries](what-a-rehearsal-tries.md) | Stands |
| [Naming the state that was forgotten](forgotten-state.md) | Stands |

## Outputs of a program that calls Kedge

| Entry | Status |
|---|---|
| [Cutting a user's output](outputs.md) | **Partly.** Each run now has [a-file-for-each-run](a-file-for-each-run.md), and a restore checks every saved byte. |
| [Shutting a replaced rank out of the outputs](fence.md) | **Replaced** by [a-file-for-each-run](a-file-for-each-run.md). |
| [Each run appends to a file of its own](a-file-for-each-run.md) | Stands |
| [A lasting thread for outputs](the-clerk.md) | Stands |
| [A second look at outputs](outputs-second-look.md) | **Partly.** Every output now has a spare: [outputs-by-rule](outputs-by-rule.md). |
| [The last gaps in outputs](outputs-last-gaps.md) | **Partly.** What it left open was settled by [outputs-by-rule](outputs-by-rule.md). |
| [Outputs: rules in place of promises and scans](outputs-by-rule.md) | **Partly.** Python's files are no longer searched for: [no-search-for-buffers](no-search-for-buffers.md). |
| [Outputs: the files that a script may hold](outputs-former-files.md) | Stands |
| [Where a rank may print](where-ranks-print.md) | Stands |
| [Where an output's saved rows are, and who may move them](where-saved-rows-are.md) | Stands |
| [Whose mark of a finished output is the latest](whose-mark-is-the-latest.md) | Stands |
| [A checkpoint call never searches for buffers](no-search-for-buffers.md) | Stands |
| [Priming a launch's file of --output](priming-a-launchs-file.md) | **Replaced** by [seeding-a-launchs-file](seeding-a-launchs-file.md). |
| [A resumed launch finds its saved rows](seeding-a-launchs-file.md) | Stands |
| [A program that opens its output late must prove that it appends](proving-an-append.md) | Stands |
| [One opener for the notes beside users' files](one-opener-for-notes.md) | Stands |
| [Trying to break the rules for users' files](breaking-the-rules-for-files.md) | Record |
| [Observing what a program does to its files](observing-users-files.md) | Partly: the trial of a month and the test for equal rows were taken out, and a series must now be declared. |
| [What the rules for outputs cost](what-the-rules-for-outputs-cost.md) | Record |

## Watched programs

| Entry | Status |
|---|---|
| [Watching a program that writes its own restart files](watching.md) | **Replaced** by [one-notion-of-a-set](one-notion-of-a-set.md), and then [one-rule-for-watched-sets](one-rule-for-watched-sets.md). |
| [A watched program that removes its last set](sets-that-are-removed.md) | **Replaced** by [one-notion-of-a-set](one-notion-of-a-set.md). |
| [One notion of a set](one-notion-of-a-set.md) | **Partly.** Listings and labels stand. Slots and pointers went with [one-rule-for-watched-sets](one-rule-for-watched-sets.md). |
| [Watched sets that are in doubt](sets-in-doubt.md) | **Replaced** by [one-rule-for-watched-sets](one-rule-for-watched-sets.md). |
| [One rule for watched sets](one-rule-for-watched-sets.md) | **Partly.** A set is now saved later, [committing-a-set-late](committing-a-set-late.md), and a job declares its start, [declaring-a-watched-start](declaring-a-watched-start.md). |
| [Copying a watched set early, and committing it late](committing-a-set-late.md) | **Partly.** A check no longer hastens a set: [no-set-unsaved-in-silence](no-set-unsaved-in-silence.md). |
| [No check hastens a set, and none goes unsaved in silence](no-set-unsaved-in-silence.md) | Stands |
| [An output comes back, or the restore fails](an-output-comes-back.md) | Stands |
| [Built-in checks of restart files](built-in-checks.md) | Stands |
| [A read does not prove a restart](reads-prove-nothing.md) | Stands |
| [The start note](start-note.md) | **Partly.** The note now says only who made a change: [the-input-in-the-store](the-input-in-the-store.md). |
| [A watched job's input, in the store](the-input-in-the-store.md) | **Partly.** The input is now declared: [declaring-a-watched-start](declaring-a-watched-start.md). |
| [A watched job declares its start and its yardstick](declaring-a-watched-start.md) | Stands |
| [A watched output is on trial after a restore](watched-outputs-on-trial.md) | **Replaced** by [watched-outputs-by-rule](watched-outputs-by-rule.md). |
| [Watched outputs get the library's protections](watched-outputs-by-rule.md) | Stands |
| [Hearing that a month is packed](hearing-a-month-packed.md) | Stands |
| [Trimming the watcher](trimming-the-watcher.md) | Stands |
| [Watching real models](watching-real-models.md) | Record |
| [A directory for each launch](a-directory-for-each-launch.md) | Record. Neither form was kept. |

## Export, import and `kedge files`

| Entry | Status |
|---|---|
| [Import, export and the files commands](data.md) | Stands |
| [An archive is a store](an-archive-is-a-store.md) | Stands |
| [What an archive knows of its job](archive-history.md) | Stands |
| [What links one `kedge files` command to the next](restart-directories.md) | **Partly.** A save now names the checkpoint that it follows: [files-after](files-after.md). |
| [A save names the checkpoint that it follows](files-after.md) | Stands |

## VeloC and SCR

| Entry | Status |
|---|---|
| [Serving VeloC's and SCR's interfaces](drop-in.md) | **Partly.** SCR's modes now follow [scr-two-modes](scr-two-modes.md). |
| [Making the SCR and VeloC interfaces as safe as the real libraries](drop-in-safety.md) | **Partly.** Edits are now told by [last-writers](last-writers.md). |
| [Telling a user's edit from the job's own write](last-writers.md) | Stands |
| [Restarts that Kedge is not told of](unseen-restarts.md) | **Partly.** A read no longer counts as a restart: [reads-prove-nothing](reads-prove-nothing.md). |
| [SCR has two modes, and so has Kedge's library](scr-two-modes.md) | Stands |
| [Kedge holds every file of an SCR checkpoint](holding-every-scr-file.md) | Stands |
| [Who changed a file that an SCR program routed outside any dataset](scr-loose-routes.md) | Stands |
| [VeloC's versions became a typed field, and its links a question](veloc-versions.md) | Stands |

## Testing

| Entry | Status |
|---|---|
| [The lab: faults that are real, and figures that can be believed](lab.md) | Stands |
| [A seeded simulation of the control plane](simulation.md) | Stands |
| [The fault runner and the checker](faults.md) | Stands |
| [Faults that never heal](lasting-faults.md) | Stands |
| [Which fault scenarios the CI judges](faults-in-the-ci.md) | Stands |
| [Campaigns of weeks, at full-size times](campaigns-of-weeks.md) | Stands |
| [Random campaigns under a real Slurm](random-endings.md) | Stands |
| [Checking the rules against loss](checking-the-rules-against-loss.md) | Stands |
| [Checking arrays, rules and watched sets](checking-arrays-rules-and-sets.md) | Stands |
| [Ensembles, chains and watched hand-overs in the history check](histories-of-launchers.md) | Stands |
| [Random states through the whole data path](random-states.md) | Stands |
| [Filing the script tests by subject](test-layout.md) | Stands |
| [Making the scripts steady](steady-tests.md) | Stands |
| [Tests that failed now and then after 0.6.0](flakes-after-0.6.0.md) | Stands |
| [`make test` for an ordinary user](make-test-without-root.md) | Stands |
| [What the tests found on an overloaded machine](testing.md) | Record |
| [Open MPI sometimes crashed the Slurm tests' programs at their start](mpi-crash-at-start.md) | Record |

## Reviews

| Entry | Status |
|---|---|
| [What a reading of the control plane found](review.md) | Record |
| [An independent check of the new data path](independent-check.md) | Record |
| [A second reading of the checks that forks and drained rollbacks changed](second-reading-of-forks.md) | Record |
| [Checking timed epochs and summaries](checking-timed-epochs-and-summaries.md) | Record |
| [A check of the tests that changed after 0.6.0](changed-tests-after-0.6.0.md) | Record |
| [Checking rows, the cache, and a drain that rests](checking-rows-caches-and-rests.md) | Record |
| [Checking keepers, shrinking and the verdict on a death](checking-keepers-and-recoveries.md) | Record |
| [Checking release 0.7.0 against its promises](checking-release-0.7.0.md) | Record |
| [Keeping the record layer, and fuzzing what is new since 0.6.0](records-and-parsers.md) | Record |
| [Leads](leads.md) | Record |
| [Leads about stores](leads-about-stores.md) | Record |
| [Leads about other users, other jobs and rehearsals](leads-access.md) | Record |
| [Independent trials after 0.7.0](trials-after-0.7.0.md) | Record |
| [Leads about the bindings and the readers](leads-bindings.md) | Record |
| [Leads about the watcher and the drop-ins](leads-connectors.md) | Record |
| [Leads about copies](leads-copies.md) | Record |
| [Leads about `kedge run`, and what came of them](leads-launcher.md) | Record |
| [Leads about a library job's outputs](leads-outputs.md) | Record |
| [Leads about crashes, hangs and sick machines](leads-stalls.md) | Record |

## Measuring

| Entry | Status |
|---|---|
| [One benchmark, and a replay that can see 0.1%](one-benchmark.md) | Stands |
| [Measuring a whole campaign](campaign.md) | Stands |
| [Measuring a job on full nodes](full-node-benchmark.md) | **Replaced** by [one-benchmark](one-benchmark.md). |
| [Measuring Kedge beside VeloC, SCR and FTI](comparison.md) | **Partly.** The benchmark is now [one-benchmark](one-benchmark.md). The figures are a record. |
| [The baseline](baseline.md) | Record |
| [Figures beside earlier releases](beside-earlier-releases.md) | Record |
| [What the fixes since 0.3.0 cost](cost-of-the-fixes.md) | Record |
| [What the fixes after 0.5.0 cost](what-the-fixes-after-0.5.0-cost.md) | Record |
| [One node of 40 GB and 128 ranks](full-node.md) | Record |
| [From a fault to the first new step](recovery-tail.md) | Record |
| [Timing the commands and bindings](timing-commands-and-bindings.md) | Record |
| [Where the bottleneck was at each size](scale.md) | Record |
| [1,000 agents on one machine](scale-one-machine.md) | Record |
| [2,048 real agents on one machine](two-thousand-real-agents.md) | Record |
| [1,000 coupled nodes, with default settings](a-thousand-coupled-nodes.md) | Record |
| [Where the time goes with 2,048 agents](where-the-time-goes.md) | Record |
| [Where the time goes on 1,024 nodes](where-the-time-goes-on-1024-nodes.md) | Record |
| [Runtime lost on 2 to 96 machines, and a model of it](runtime-lost-on-many-machines.md) | Record |
| [Is the cost flat?](is-the-cost-flat.md) | Record. The plan has been refitted: [full-nodes-on-96-machines](full-nodes-on-96-machines.md). |
| [Full nodes on 96 machines](full-nodes-on-96-machines.md) | Record |
| [1,000 nodes with nobody watching](a-thousand-nodes-unattended.md) | Record |

## The tree and the manual

| Entry | Status |
|---|---|
| [Directories in one order](ordered-directories.md) | Stands |
| [The split of `internal/launch`](split-of-launch.md) | **Partly.** The parts have moved: [ordered-directories](ordered-directories.md). |
| [Building at other sites](building-at-sites.md) | Stands |
| [Real PBS, NFS, ssh and Intel MPI](real-stacks.md) | Record |
| [Trying set-ups, legs and archives as a user](trying-set-ups-legs-and-archives.md) | Record |
| [Testing the manual on a newcomer](manual.md) | **Replaced** by [a-guide-and-short-promises](a-guide-and-short-promises.md). |
| [A short guide, and promises of three sentences](a-guide-and-short-promises.md) | Stands |
| [A newcomer's port](a-newcomers-port.md) | Record |
| [Where the manual promises less than the brief](where-the-manual-promises-less.md) | Record |
