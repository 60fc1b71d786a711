# Membership by a quorum of disks

## The problem

Saves go on while the store cannot be written, and nodes can join meanwhile. After a power cut, the next epoch waited only for the nodes in the log.
Release 0.4.0 named the others in each commit record, which fails if only those nodes have the record (`added-nodes-alone-have-record`).

## The options

| Option | Verdict |
|---|---|
| Always wait out `--restore-wait` | It costs 30 s in every allocation. |
| Use no node until the log names it | A job could not go on with a replacement rack during an outage. |
| Have most logged nodes keep the names | In a model of rosters of 2 to 6, this alone loses the save in 141 of 2,036 histories, since those disks can be wiped. |
| That, and wait if most logged disks are gone | No loss in the model. Chosen. |

## The design

The first rule rides on the confirmation that each commit already needs. The store confirms only if its log names every member, and a node's echo counts only once its notices do.
Withholding the save, as for pins, was the other way. But that state also holds up restores, and every allocation begins with unlogged members.
Nodes are given the names only while they stand in for the store, so that a large start does not write a long list to every disk.

For the second rule, each disk has a random ID, which the roster lists. A diskless node gets a new one with each process, and so does a node whose notices are unreadable.
The doubt is logged, since the epoch's first entry lists the new disks, and a second crash would otherwise erase it. The next save clears it.
A new allocation that has all of its `--nodes` does not wait, as before: no other node can come.

A rebuilt log is in the same doubt until `--nodes` agents have come. `kedge clean` then gives up copies that nothing accounts for. Nothing else does before the job has saved.

## A wrong belief

The first version never put the ID into the roster, so the second rule was off. The bug's script passed all the same, because one logged node had heard the names before it went down.
2,000 seeds passed too: the simulation added nodes while the store was *down*, and a node cannot find the leader without reading the store. A unit test showed the fault,
and three planted bugs that were missed showed the simulation's. It now makes the store read-only.

## Cost and limits

After more than half of an allocation's disks are lost, or most diskless agents restart, each new cluster waits out `--restore-wait` until the job has saved.
A disk that is put back to an older image keeps its ID, and was [covered only later](bugs/old-disk-images-hide-save.md). Dropping the `joined` field of 0.4.0 was [a mistake](bugs/upgrade-forgets-added-nodes.md).
