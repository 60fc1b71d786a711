# A watched job declares its start and its yardstick

## The problem

Three open bugs came from two guesses about a job with no checkpoint. Each guess had a pair of programs that leave the same files and need different answers.

| Guess | The pair |
|---|---|
| A set that was read during a failed launch may be input. | A script that [copies its input in](bugs/watch-checksum-and-output-hide-lost-input.md), and a model that [takes checksums of its own sets](bugs/watch-early-crash-with-buffered-log.md). |
| A first set is whole unless a full disk or a `ulimit` shows otherwise. | A [stump on a disk that has room again](bugs/watch-only-set-disk-recovers.md), and a smaller array. |

Where the second guess refused, it did so [after the work was done](bugs/renamed-last-set-needs-check.md). The accounts have the better guesses that were built and undone.

## The choice

Such a job is refused before its launch unless it gives `--start-from`. With `none` it must also give `--check`, which now takes a size. So every set has something to be judged by.
That deleted the tracking of reads, the retrieval from `kedge-aside-*`, the probes for room, the reading of limits, and the rule that a first set waits for a second to vouch for it.

The refusal cannot come at the command line, since only a restore tells whether the job has a checkpoint. It comes before any file is moved or cut.
It suggests the label in `.kedge-input` if there is one, because the highest set may be the job's own stump. `old-job-declares-its-start.sh` tries that on a job which 0.6.0 began.

**The size is that of the whole set.** A size for each file would not notice a missing rank, and would not serve a set with a data file and a header.
Once there is a checkpoint of that size, each file is compared too. A size that differs from the starting set's overrules it, which serves an input of another layout.

## What the flag no longer means

In 0.6.0 `--start-from` was the answer to a refusal, so it switched the checks of the input off. Now it stands in every job's script, and proves nothing about today's files.
The first version kept its old meaning. Reading the existing scripts against it showed five protections that would have gone for everybody.

| Case | With the old meaning | Now |
|---|---|---|
| The named set is torn. | It is taken. | It is judged once, and the refusal names the set before it. |
| A recipe with `none` meets a campaign's sets, or its store was made anew. | They are moved aside, and the job starts over. | It is refused, unless this store's job has started here before and nothing was brought since. |
| With `none`, an output has a spin-up's records. | All go to a cut. | The same. |
| With `none`, a file came after a launch died unseen. | It is moved aside. | It is refused, as 0.6.0 did without the flag. A label still settles it. |
| A later run finds fewer files under the same label. | It goes on. | It is refused. |

So the start notes stay. They also cut the headers that a failed launch wrote, which have no label.

## The rehearsal

Kedge now believes a false `none`, and after an early crash such a job starts cold. That is a loss against 0.6.0, which caught the cases with no output or no checksums.
So a rehearsal also kills a job with labels just before its first commit, and compares the run that follows. `kedge run` gives that cue itself: the library takes zero calls for no rehearsal, and a watcher that hung in a call could not end its start note.
The two runs count as one launcher, or the note would ask the user about the files of the last second.

That kill comes last, so that other mistakes keep their more exact messages. A job with a single checkpoint gets it too. A fixed name needs none, since a file that is renamed in is saved at once, and one that is copied in is refused.

## The recipes

LAMMPS's check looks for its closing text. That is not enough by itself, as `lammps-stump-has-trailer.sh` shows, but LAMMPS fails after a lost write, and the recipe passes that on, so such a set is never finished.
A size would have to be found anew for each system. MITgcm has no closing text, so its recipe asks for the size.

## Cost

A launch with no checkpoint lists its directories as often as before. [The figures](committing-a-set-late.md#cost) show no change. A rehearsal takes one more run: four in place of three.
Every new job needs one or two more flags.
