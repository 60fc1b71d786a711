# A budget for the leader's step

## The problem

While the leader works out a step, no node and no command gets an answer. A review by a model found that one choice of keepers took 10 to 12 s among 8,192 nodes, which is longer than an election, and listed more work that grew with the square of the nodes. The aim is 100 ms.

`internal/lab/steps` plays 8,192 scripted nodes of 128 ranks against the leader's logic, and times each step by its thread's processor clock. All nodes report each stage in the same step, which is the worst case. It showed a wrong guess at once: the review's cases were not the only ones. Even a plain save had steps of over 200 ms, in which the orders of all nodes were worked out, and compared by reflection with the last.

## The changes

| Change | What it is for |
|---|---|
| A placement of keepers' copies goes on from where the last step left it. | It has no bound otherwise, since it grows with the undrained pins. The choice, the plan of fetches and the trial of a bid all use it. |
| A count of keepers whose room does not add up is not tried. A bid is tried again only if its keepers or the bundles have changed. | Most of the 20 to 30 tries, and a placement each second while keepers stand by. |
| A step gives 2,048 nodes their orders, and the next follows at once. The record holders never wait. Orders are compared by a digest. | Every save. |
| A step answers one large status, besides that of `kedge run`. | A crowd of monitors. |
| After a change of the members, a placement of partners or a commit, what can wait does so for one step. | Steps that did three such things. |
| The lobby is kept by name and allocation. | 8,192 successors took 1 s to enter it. |
| A summary no longer looks for a rollback, and a pin is found by halving. | Both were quadratic in the pins. |
| Stray runs are forgotten once no node has their copies. | They were kept, and walked, for good. |

The bounds are counts and not times, so the leader still reads no clock, and a small cluster does all in one step as before. The simulation also passed with bounds of two nodes and 100 looks a step, in a build made for that.

| Option | Why not |
|---|---|
| Place the copies in a goroutine, as a job | It bounds the step too, but changes the order of events in clusters of every size. |
| A tree of the shelves | It would be several times quicker with thousands of racks, and still have no bound. |
| Put off repairs and statuses after any survey of the copies | While copies stream in, every step has one, so nothing is gained. |

The changes were not timed apart. Each scenario below shows mainly one of them.

## Results

These are the least and the most of three runs' longest steps, in turns on a quiet machine of 32 cores, six scenarios at a time. "Before" is the commit "journal: record how a node is judged by its host". "After" lacks the wait behind heavy work, which was built because of these figures. The last column has it, and is from three runs of a later sitting.

| Longest step, ms | Before | After | With that wait |
|---|---|---|---|
| A shrink that is refused for want of room | 6,572-6,770 | **108-128** | **123-141** |
| A shrink with tight room | 4,493-4,995 | **143-171** | **137-155** |
| A shrink with ample room | 279-376 | **132-190** | **116-173** |
| 64 statuses at once | 1,194-1,657 | 27-33 | 30-35 |
| A hand-over, with 16,384 sessions | 354-404 | **207-237** | **141-173** |
| 4,096 pins | 290-433 | **183-224** | **153-158** |
| Keepers stand by | 262-361 | **101-112** | **116-137** |
| Set-up votes | 249-301 | 57-80 | 61-89 |
| A lost launcher | 171-267 | 42-60 | 37-54 |
| Saves and a restore | 174-227 | **125-142** | **127-157** |
| A new leader | 131-250 | **106-158** | **113-118** |

**The budget is missed,** by up to three quarters, where it was missed 68 times over. The wait helps only the hand-over and the pins. What is left is single passes over every bundle, whose time goes in cache misses, at 2 to 8 us each. A commit takes 60 to 90 ms, the survey of two or three checkpoints' copies 25 to 55 ms, and the release of 8,192 donors 70 to 90 ms. To split those, the survey would have to keep its findings for each bundle, and a commit would have to be built as its reports come.

The store log still repeats the roster in each entry, and a status still lists every node. Both are linear in the nodes, and neither grows with time.

## One answer to "may these nodes go?"

Shrinking and hand-overs each had their own test of whether a checkpoint still needs the nodes that are to go. Package `leave` now has the one, with the wait for an overdue heartbeat and the proofs from the store. Each caller adds only what is its own: the votes and the roster for a shrink, and the resume for a hand-over. They had differed in two ways. Donors stayed for a bundle that none of them had, and leavers for a part of a checkpoint that the job had no use for. Neither does now.
