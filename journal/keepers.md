# Keepers, and an allocation that shrinks

## The problem

At the end of an allocation, all of Halyard's 2,048 nodes idled for the 1,024 s of the last drain, though a few dozen can fill the store. `kedge plan` made the change of allocation the largest loss of the campaign. The aim was a quarter of those node-hours, with the checkpoint durable no more than a tenth later.

A keeper serves two ends: an allocation that shrinks, which is this entry's subject, and a small job that takes over with no model.

## Three designs

The first two were weighed against the code, and only the third was built.

| Design | Verdict |
|---|---|
| A hand-over to a second set of agents on the nodes that stay | It reuses everything, but two agents would share each disk and its cap, and the drain would stop for a change of epoch. |
| The keepers in the store log, so that every later epoch knows them | The other nodes would then be barred for good, even from a second `kedge run` in an allocation that Slurm had refused to shrink. It also changes the stored format. |
| A role within the epoch | One Raft entry names the keepers, and a run that begins clears it. A later epoch knows only the smaller roster, and takes in whoever comes. |

The other nodes are *leavers*. They have a donor's duties, so the rules that choose partners, voters and record holders pass them over without knowing of them, and the one gate for deletion leaves their files alone. They stay in the roster, and so count for every majority, until one entry drops them all. They hear of that only once the store log has it. Until that entry, any doubt calls the shrinking off, and that costs nothing.

The leader's own node is always a keeper. The first idea was to move the lead, but a lone voter has nobody to move it to, and a leader with no live node would need care in every rule. If the lead goes to a leaver, that node is recruited.

## What is gathered

The first build, "keepers: gather what the store lacks on a few nodes, and release the rest", took only what was bound for the store: the newest checkpoint, the pins, and what the rule is owed. The older of the last two saved would have stayed behind at the allocation's end in any case. But the fault suite's checker then found it listed as lost, with no fault. That would have been a second rule for what is kept, so every kept checkpoint is gathered now, and `--keep 1` has the lower price.

| Gathered, at Halyard | Keepers | Node-hours, by `placement.Ending` |
|---|---|---|
| The newest | about 180 | 16% |
| The last two | 253 | 22% |

A durable pin that is still on the nodes is gathered too. Its copies may go only after the store's have been read back, and no such read gets a slot beside a last drain.

## Where copies go

Repair goes by partners, which says nothing once a node holds 30 bundles. `placement.Shelve` deals the bundles out so that every keeper has the same bytes to fetch. If that does not fit, it deals them again by room, and gives the roomiest zone a part in every bundle. Otherwise two small zones use each other up, and the large one is left alone. The same function refuses keepers that are too small, before anything moves.

The plan is made anew whenever a keeper runs out of work, so a slow one holds up only what it has been ordered. The zones are those that the job had. Drawn again from the few keepers, they could have fallen from rows to racks.

No domain may have over half of the keepers, or its loss would leave too few for a new epoch. This was missed at first, and found by reading.

## How many

With k keepers, the end costs k times the drain, and the other nodes' time for the gathering, which falls as 1/k. The least is flat: twice as many keepers cost a quarter more.

- **The store's rate** is that of the drain in hand, or of the last one. On a slow store, a first drain showed no byte for 14 s, while all nodes idled. A stream that has yet to end its first write bounds the rate from above, so that bound now stands in.
- **One node's rate to the store** is not known, and may be far below its link's. So there is at least one keeper for each stream that the store needs.
- **A keeper's rate** was first taken as two bundles in the time of a save. On 64 nodes that gave 12 to 14 keepers, where 9 are best, since much of a small save is fixed cost. Keepers can be added at any time, but not taken away. So the guess is now twice that, and the leader adds more by the rate that it then measures.

The first try at adding keepers went by the progress that the status shows, and ran away to three quarters of the nodes. A new keeper brings copies that others are already fetching, so that figure stood still for a moment while the links were full. It now counts bytes moved.

## Measurements

`test/measure/shrinking.sh` has 64 nodes with 16 MiB each, links of 800 Mbit/s and a store of 24 MB/s, which are Halyard's proportions. The runs alternated on a quiet machine.

| | Keepers | Durable after | Node-seconds | Of a link, while gathering |
|---|---|---|---|---|
| `--shrink never` | | 45.4, 49.7, 49.1 s | 2,903, 3,184, 3,144 | |
| Two bundles in a save | 14, 13, 12 | 48.8, 48.5, 46.6 s | 830, 805, 739 | 85, 80, 87% |

The median was 25.6%, which missed the aim. With the hopeful guess, the quiet machine was no longer free. So these pairs ran side by side on a busy one, with diskless nodes, and half of each size and rate:

| | Keepers | Durable after | Node-seconds | Of a link, while gathering |
|---|---|---|---|---|
| `--shrink never` | | 50.7, 51.5, 52.6 s | 3,244, 3,294, 3,364 | |
| Four bundles in a save | 11, 9, 9 | 51.5, 51.5, 51.4 s | 825, 732, 720 | 70, 86, 90% |

That is 25.4, 22.2 and 21.4%. The two tables differ in more than the guess, so they do not show its own gain. These gatherings are too short for keepers to be added, which only the model below has shown.

These single runs are from a busy machine, and show only what each change did:

| Change | Before | After |
|---|---|---|
| A keeper leaves a slow holder its chunks for 1 s, and not 50 ms. Its own full link made every holder seem slow, and a seventh of the bytes came twice. | 83% of a link | 87% |
| The nodes that are writing become keepers, and new streams go to keepers. A leaver's stream ends with its release. | 71.4 s, against 64.8 without shrinking | 66.1 s |
| The launcher asks for the price at once, and not at the drain's first look. | 1.0 s | 0.05 s |
| All leavers' copies are judged before any is forgotten. Each had needed a new survey, and donors had the same fault. | a step of 8.8 s at 2,048 nodes | too short to show |

With bundles of 96 MiB, keepers reached 93% of a link of 2 Gbit/s, of which TCP leaves 96%. With no limit on the links, two diskless keepers took in 2.7 GB/s each, while the same machine ran all 16 senders. No link of 10 GB/s was at hand.

Each keeper is ordered two fetches more than the four that it runs, since bundles of one size end together. Its gain has not been measured: the model below has no lag in which the link could idle.

`go test ./internal/control/coordinator -run TheEndCosts -v -ending-nodes 2048` has the real leader, with model links of 10 GB/s and bundles of 40 GB. The end costs 23.3% of its node-hours, at 512 and 2,048 nodes, as it did at 8,192 with the first guess. No run has had thousands of real agents.

## What Slurm does

This is from `_update_job` in its source, for 22.05 and the newest, and from trials with 22.05.

- A job's owner may shrink it, unless the site has `disable_job_shrink`, or its `job_submit` plugin refuses. The list must have the batch host, and no node that the job has lost. Newer releases refuse a job that was submitted with an arbitrary distribution.
- It kills the tasks on the nodes that go, and leaves every step running on the rest. So a user's own step keeps all nodes. The guards of the first node start again on the keepers.
- The request for nodes stays as it was, so a requeue gets the full size, though `squeue` shows the smaller one meanwhile. A chain submits by the job's first variables.
- `scontrol` writes two scripts into its directory, so it runs in a temporary one.
- A request to keep every node is no harmless trial: see [the bugs](bugs/shrinking.md). So a plugin's refusal shows only after the leavers' agents have ended. The keepers then drain as fast, and nothing is saved.

A script may go on after `kedge run`, and use its nodes. Kedge cannot know that, so by default it shrinks only if it has taken the script's place.

## What it does not do

- PBS has `pbs_release_nodes`, but no real PBS was at hand to try it on.
- A keeper that joins late brings its own copies, so a few bundles then have three.
- After the release, a lost keeper is repaired only as far as the others have room.
- A successor that starts on the freed nodes waits for the drain. It could take the job from the keepers.
