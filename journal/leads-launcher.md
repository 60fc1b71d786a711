# Leads about `kedge run`, and what came of them

| Lead | Outcome |
|---|---|
| The first node's death leaves no drain. | [Repeated, and fixed](bugs/first-node-leaves-no-drain.md). |
| A hand-over did not begin while earlier donors were dead. | [Repeated, and fixed](bugs/absent-donor-blocks-hand-over.md). |
| Launches on a dead node used up `--max-failures`. | [A case of the same cause was repeated, and fixed](bugs/crash-outruns-news-of-death.md). |
| A rehearsal's second resume is not asked for evidence. | It now is. That has no test of its own. |
| `--clean` gives 0 if the leader then stops answering. | By reading, closed: with no status, `finish` fails. |
| A short program on a node that is cut off goes unseen. | By reading, narrower: a launch with no run now waits up to 5 s for word from every node. Not tried. |
| Under PBS, a later `--deadline` replaces the wall time. | [Already fixed](bugs/pbs-loses-wall-time.md). |
| A rehearsal trusts any srun named `kedge-...`. | By reading, it now trusts only the exact names of Kedge's steps. |
| In Slurm, `sh -c "./model; true"` runs one rank. | Left. `sbatch` does the same, and a script may mean to. |
| A job that saves only the step that it restored is requeued. | Left. A program may give every checkpoint the same step. |
