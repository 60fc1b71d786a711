# A rollback drains its source first

In 0.4.0, a rollback to a checkpoint that only the nodes had took effect there. Its gap passed the newest durable checkpoint over before anything had taken that one's place,
so other nodes could not resume (`rollback-to-undrained-strands-job`). The copy also had a drain of its own, of the same bytes.

| Option | Verdict |
|---|---|
| Lower the floor to the source | Too much relies on a floor that only rises. |
| Have the command drain the source, and only then commit | The run would go on meanwhile, retention could take the source, and a new leader would forget the wait. |
| Commit at once, and drain the copy to its own directory | A pinned source would be written twice. |
| Commit at once, drain the source, and add a manifest to its directory | Chosen. |

The pending rollback is in the catalog, so it outlives a leader. It ends the run, keeps its source, and puts that first in line for the store. One log entry then has the gap, the listing and the floor.

The simulation now requires of every rollback that succeeds that it is the floor. Three of 2,000 seeds failed that at first. A later epoch that found the rollback's manifest
logged the gap at once, and the floor an entry later. It now takes the rollback up as pending.

**Cost.** Such a rollback takes one drain, during which no restore begins. That includes those of `--fall-back`, and of SCR and VeloC programs. `kedge rollback` therefore has no time limit by default.
On a full store it waits, until room is made or another rollback replaces it. Rollbacks that 0.4.0 left in a directory of their own are still read and finished there.

[`--fall-back` was tried](bugs/fall-back-waits-for-store.md) on a full store and in an outage.
