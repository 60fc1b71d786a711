# VeloC's versions became a typed field, and its links a question

## The problem

Every VeloC checkpoint carries the latest version of every name. Retention and the library's searches learned which by parsing its label, `ice (with ocean 40)`.
The labels of 0.3.0 name only the call, so both guessed the rest: `mayHideNames` in the catalog, and `ends_last_round`, `precedes_upgrade` and hidden rounds in the library.
Each guess fixed one order of calls and failed on another, and five bugs were open. A label also holds only 1,000 bytes, and names that did not fit were unknown to retention.

## Versions

The facts were always stored. Since 0.1.0, each name has a region `NAME:veloc1@VERSION/...`. So the agent of rank 0 now reads those from the bundle's index, and the record lists them under `versions`.
The same function completes an old record in two places: as its manifest is read from the store, and when a node finds one of its bundles on the disk.
Until one of those has worked, a labelled record keeps every earlier checkpoint that has several names, and is kept by any later one that lacks its round.

| Option | Why not |
|---|---|
| Migrate at the first `VELOC_Init`. | Agents apply the rule before any program runs, and `kedge keep` does so with no agents. Until then, retention would have to parse labels or keep everything. A rank can also probe only the newest checkpoint. |
| Write the result to the store log, or into the old manifests. | It adds a format and a step that a crash can cut short. It saves one read of an index for each old SCR or VeloC checkpoint, and those soon go. |
| Convert 0.4.0's labels, which are exact. | That is a second path, and it misses the names past 1,000 bytes. |
| Have the library send its versions with each call. | `kedge import` would have to carry them too. Regions survive an export as they are. |
| Give each record a list of the checkpoints that it needs. | The list goes stale: when a round's end is lost, the round before takes its place. A rule in steps needs each name's versions anyway, and so does the library's search. |

A first attempt did without the call's own name, and took every name at the checkpoint's step for it. A program with the step in its names then kept 18 checkpoints, and not 3. So the record has `own`, which is the last marker.
With no cap from the label, pairs of names would grow as their square. Names that have the same version in every kept checkpoint now count as one, and a test has a round of 300.
`kedge verify` compares each manifest with the leader's record, and would have rewritten every old one as damaged, so it allows for the added field.

## Links in `persistent`

A link of the real library looks like one that 0.3.0 made in a run which the job has since left. Their times and the abandoned labels told them apart only sometimes.
Now a job with no checkpoint adopts the names that it finds, and any other such name stops `VELOC_Init` until `KEDGE_VELOC_ADOPT` decides. Each checkpoint carries the decisions as empty regions.

The first plan was to take over nothing but the first launch's list. A name that was staged in later would then have been silently absent, so Kedge asks instead, and remembers the declined names too.
A link whose note names its job, and a file of regions, which Kedge never writes, need no question. A name in the setting that has no links is an error, since a slip would otherwise decline the right one.

## Leads

| Lead | What was found |
|---|---|
| The search could offer a version that a slow name never had, and roll back twice. A limit above 0.3.0's last round missed it. | Both came from the guesses. veloc-upgrade-uneven-names checks the first, and veloc-upgrade-round-only-on-nodes the second. Each fails with 0.4.0. |
| In an outage, the nodes spare only the newest checkpoint, and not the end of its round. | That holds only for an end that is already durable. To restart from it takes a rollback, which waits for the store anyway, so sparing it would cost saves and gain nothing. |
| Round ends that wait for the store do not count towards the eight that may. | True, and it stays so: the job could not restart without them, and full nodes only skip checkpoints. Their number depends on the names, and not on the outage's length, which `TestRoundEndsDoNotPileUpWhileTheStoreIsDown` checks. |
| Five histories keep many checkpoints. | Promise 8 and the manual keep the last version of any two names. With periods of 4, 4, 3, 5, 7, 9 and 11 steps and no store at all, the most over 14,000 steps was 44. |
| With four names and a lagging store, the newest durable checkpoint sometimes lacked its round. | It did not show in 4,000 random histories of each of the three tests of rounds, which have up to six names. The first simulation was not kept. |

## Checked against VeloC

`heatdis_mem`, `heatdis_file` and `heatdis_fault` from VeloC's source (commit 7e9b3bd) were relinked unchanged. In each, a rank was killed after the first checkpoint and a node was wiped.
All resumed from iteration 200, and printed the same error at step 550 as `heatdis_original`, which takes no checkpoints. `cpp_test` needs `veloc.hpp`, which Kedge does not provide.
