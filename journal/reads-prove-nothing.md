# A read does not prove a restart

A program with no step in its names, or with no restart calls, [was believed](unseen-restarts.md) if anything read its files. Testers, which were models, showed three reads that
mean nothing: GROMACS's backup of its last checkpoint, a mesh that each set links to, and `cksum`. Each time the job's work was pushed out.

## Watched jobs

A pin for every launch would keep 600 checkpoints in a campaign of 76 days. So there are three cases.

| Evidence | The restored checkpoint |
|---|---|
| Nothing read it, or the step inside a known format falls | It is pinned for good, and the log says so. |
| It was read, and that step does not fall | It is not pinned. Only GROMACS's format is known. |
| It was read, and nothing more is known | It is pinned. Later launches unpin all such but the latest, and the one that ended the longest launch. |

The plan was to keep the furthest, but Kedge cannot know which that is, since any launch may have started over. The longest launch is the most work that is certain.
So a program that starts over, reads its set anyway, and is relaunched again, can still lose all but that. The cost is two more checkpoints in the store, and at most one more drain for each launch. That was reasoned.

## SCR

The library cannot unpin, so it needs better evidence. `fanotify` tells an ordinary user whether a read was the process's own, since Linux 5.13.
Where it is missing, the rank's count of bytes read must have grown by half of its largest file. That is weaker, since a program that starts over reads its inputs.
A program whose files are read by a child, or only by other ranks, now gets a pin for each launch, unless it calls `SCR_Current`.

## The watcher's own read

The watcher reads a fixed name to learn its step. At first it did so in the order in which all nodes begin to listen for readers. With two watchers on one host, one took the other's read for the program's, and a pin that should have stayed was released. `TestARunThatDoesNotReadItsSetCannotPushItOut` showed that under load. The step is now read in an earlier order.
