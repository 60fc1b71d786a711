# Testing the manual on a newcomer

The README and docs/ had grown to 19,850 words, each change adding its own sentence. To learn what that did to a reader,
a model that had seen no code answered ten questions from the manual alone. The answers were then checked against the code.
This is one reader, and the same one rewrote the pages, so the new text has not had a fresh test.

| Question | The answer from the manual | What was mended |
|---|---|---|
| Saved and durable | Right, but only the promises defined them, and other pages used them first. | The integration guide opens with both, and what each survives. |
| A call while the last checkpoint is being saved | Unsure. Three pages gave 0.4 s, 0.5 s and 8.5 s, and none said what becomes of the earlier save. | It has a section. The earlier save goes on; the call gets a second buffer or is skipped. The 0.4 s is an inner wait within the 0.5 s, and the 8.5 s was a fault measured earlier. |
| Exit statuses 0 and 70 | Right, though two tables disagreed about 70. | One table is gone, and `kedge exit-status` names all three causes. |
| Passed over | Unsure whether a rollback can take such a checkpoint. It can, while it is kept and whole. | The term also stood for half-written sets and ignored keys. It now has one meaning. |
| Memory and disk for 40 GB | Right, but unsure whether that includes the ranks' own state. It does not. | A table works the example out, and says where the factor of eight comes from. |
| A disk that hangs | Right, from four pages. | It has one section. |
| A NetCDF history | Right for a program that can be changed, and no answer for a watched one. | A watched program should begin a new file at each set. |
| The beat and a wrong clock | Right for the beat, unsure about the rest. | Leases and certificates compare no clocks. A first draft said that retention does not either, which `Coordinator.complete` disproved: at a change of leader it uses the wall clock. |
| Proving a restart | Right. | Nothing. |
| What Kedge costs | Unsure. No figure was marked as replayed, and the commands for several no longer existed. | The figures are rewritten separately. |

About fifty sentences had to be read twice. Most packed an exception into the sentence of its rule, such as "If three in
a row are so, the third is saved".

## What was cut

- Tables of commands, flags, calls, options and exit statuses, which `--help` and `kedge.h` give.
- Second tellings: two pages had a section called "A program that cannot be changed".
- Details that an error message gives when they matter, and the map of packages.
- The four recipes for watched programs, about 330 words. These moved to `examples/watch/`, where they can be copied and submitted.

The first pass came to 14,000 words, well under the aim of 16,000. Comparing it with the old text showed why: it had
dropped limits and reasons along with the repetition, such as the rule for sea ice and what `--wire plain` gives up. Those
went back in, and so did the metrics, whose names no `--help` gives. The byte-level formats were left as they were.

## A second pass, after state by value

Many changes had each edited only their own lines, and the manual had grown to 25,000 words. A model read all of it against `--help` and parts of the code.
It then followed the README and the pages for Fortran, Python and `--watch` as an ordinary user, each through a rehearsal.

Searching the source for each flag, variable and call that the manual names found nothing stale. The errors were in facts that had two homes, of which a change had mended one:

- The bundle's page derived a directory's name from the bundle's ID, and the format's page from its position. A real store showed that the second is right.
- Promise 8 knew `--delete` as the only way to lose one's own files, though `--prune` had come.
- One page still counted the thread that told of pins. Another had all pins wait for the store, which a pinned call no longer does.
- A sick disk was described on four pages.

Those with several homes now have one, or a link. A search for the names that the code creates found over a dozen that the format's page lacked.
The Fortran sketch never closed Kedge, for which `kedge run` exits with 70.

Removing repetition saved only a few hundred words, and the missing names took most of them back. Nearly all that is left is a limit, a reason, a format or a figure.
To reach 16,000 words, the product needs fewer rules, or the formats and figures need another home.

## A third pass: six pages and a reference

That last guess was wrong. With S3, diskless nodes and the free core, the manual had 28,000 words by `wc -w`, and it came to about 15,500 with the formats and figures still in it.
The earlier passes had asked of each sentence whether it was true and said once. This one asked whether a reader would act on it before Kedge told them.
A refusal that names its own way on fails that test, and a mistake that Kedge cannot notice passes it. The promises kept their words.

What went:

- Lists of cases in which Kedge refuses, pins or passes over something, and says so at the time. They were much of the pages for outputs, `--watch` and SCR.
- The rehearsal's and the launcher's tables of statuses, and the plan's table of flags, which `--help` has.
- The table of the log's and the manifest's fields, which record.proto already explained.
- The glossary. Nobody reads forty definitions in a row, so Concepts tells one checkpoint's story, and each rarer word is defined on the page that uses it.

A script compared the flags, variables, calls and file names of 0.4.0's manual with the new pages, `--help`, kedge.h and the changelog, and a dozen went back in.
The writer, a model, then ran the start page's commands as an ordinary user, and got the same digest through a wiped node.

### Reasons and numbers that the pages had carried

- The encoder judges a chunk by samples, and stores numbers as lanes unless that saves under about 15%. It tries zstd, which is ten times slower, only on text, chunks under 4 KiB, long runs, and where over an eighth of the words repeat.
- A copy in memory counts only on a diskless node, so that any other agent can give memory back at once. The price is that a save waits for the node's own disk too.
- A diskless agent leaves 1.2% of a shared limit free, and at least 96 MiB of one over 1 GiB. Until it has compressed a checkpoint, it takes the state to compress to half.
- A repair goes to the nodes with the most room, which are the spares if there are any.
- The leader gives up on a silent node after 1.25 s, which rises to 10 s at 4,000 nodes, and by up to 15 s while the whole network is slow.
- Each node takes the beat from the leader's heartbeats, because its own clock may be wrong. A bad estimate costs only speed.
- A restore asks other nodes once a disk has taken 0.5 s, and a copy that hangs for 30 s is replaced.
- The leader's look at kept files is one at a time so that its load does not grow with the job. A checkpoint of 2,048 nodes takes it 128 s.
- With no measured drain, `kedge run` allows a tenth of the whole time for the last checkpoint, and more for pins that wait.
- A crash closes files too, so a watched set that was open when the next began waits for one more.
- `--output` refuses a file that the rank does not write itself, because rows could be waiting in `srun` or a pipe. It learns of a file that is opened for each row from fanotify, which by default serves 128 on a node.

### Which scenarios check which promise

| Promise | Above all in |
|---|---|
| 1, 2 | `each-rack`, `unsent`, `unsynced`, `torn-writes`, `one-rack` |
| 3 | `damage`, `missing-copies`, `reshard`, the `by-value` ones, and the `smooth` ones, whose state compresses |
| 4, 5 | `passed-over`, `old-disk-all`, `allocations`, `wipe-all`, `fork`, `added-nodes` |
| 6 | `freeze-agent`, `cut-data`, `full-nodes`, `hung-disk`, `slow-disk-and-partner` |
| 7, 8 | `full-memory`, `full-cap`, `steady`, `operator`, `thinning-steps`, `blow-ups`, and the `diskless` ones |
| 9, 10 | `rival-runs`, `cut-rack`, `strangers` |
| 11 | `old-log`, `old-data`, `late-file` |
| 12, 13 | `unrestored`, `pins`, `stranded-pins`, `exit-status` |
| 14 | `watch`, `watch-prunes`, `watch-deletes`, `watch-directories` |
| 15 | `outputs` |

## Checking the third pass

Another model, which had seen neither the code nor the old manual, wrote a Python model with a random generator and an appended output from the new pages alone.
Through a wiped node, with disks and without, the output had the bytes of an unbroken run. It had to guess that `output_path` returns the path, and guessed wrongly how a local cluster becomes diskless. The pages now say both.

It then read the old manual beside the new. The promises differ only in their links, and in definitions that moved to Concepts. The formats had lost the alignment of chunks on a node's disk, and three facts about old releases, which went back in. A short reader written from those pages verified a real store's log, manifest and indexes, and listed its regions. It decoded no codec.

The third pass had assumed that Kedge reports whatever was cut. About thirty limits and duties were silent ones, and went back in for 400 words.
Once, a shorter sentence had become weaker advice. A watched output's time needs enough digits to tell each step from the next. The new page asked only for as many as the set's label has.

### Limits that the manual no longer gives

Kedge refuses or reports these when they happen. The messages of about a dozen were found in the source, and the others rest on the old manual's word. [Some have been provoked since](leads-about-stores.md#limits-that-kedge-is-said-to-report).

- **Outputs.** An output has lost rows, or a script keeps it open. A first start without `kedge run` finds another's file. A finished file was edited and its spare deleted. The job has moved and changed its ranks. The store is away when a new output must replace a file.
- **`--output`.** Another process writes the file. A stream that C++ may share has not been written to yet. After a resume, calls are skipped until a file that is opened for each row has had one.
- **`--watch`.** A fixed name is written in place. Records fall, are later than the input, or have too few digits. A check takes over 10 minutes and a second for each MiB, or a built-in one finds fewer files. A launch ended unseen before the first checkpoint.
- **`kedge files`.** `--after` is missing or stale, or the step is earlier. The input has changed before the first checkpoint, for which there is `--as-is`.
- **SCR and VeloC.** The prefix has checkpoints and the store has none. One rank's checkpoint is invalid, or some name's latest version was not saved. A copy of the job writes outside its prefix.
- **Slurm.** A script starts its model without `kedge launch`, or writes on a spare. A launcher has its own mapping after a spare took over a local output. `--requeue` does nothing if the allocation saved nothing or was cancelled.
- **Libraries.** Fortran's two runs name different fields. Python saves a masked array, or fills `u[mask]`, which is a copy. A first save on another layout lacks a value. A call has over 4,096 files, or a node over 1 GiB of names. A program opens Kedge again and does not restore.
- **Operating.** A pin was missed. A copy of the store was made while the job ran. An export was edited or cut short, or is imported under another `--job`. One domain has over half of the state. A newer checkpoint is passed over for its room. With one domain, a checkpoint gives way to the last.

These are silent, but cost no data:

- What a resumed model writes to an `--output` before its restore is left out, and kept as a cut if it differs.
- Without `kedge run`, an output that is never closed stays a link, and a file system that cannot punch holes keeps a copy for each restore.
- `--prune` spares the input. An `=` in a watched output's name is written `\=`.
- Spares are the last nodes of the allocation. Under srun, coupled programs share no node, and over 262,144 ranks run as several programs.
- A script's command with fewer ranks than the job fills the first nodes. Once all ranks have closed, a script may run for as long as it likes.
- `--fall-back` reaches only kept checkpoints. Exporting one that is not yet durable drains and pins it.
- A rehearsal compares a watched file that has no label only at the end.
- `.kedge-placed` covers at least 8 checkpoints or 65,536 files.
- On NFS, the leader's look at kept files changes their access times.

## A third pass, after hand-overs and ensembles

The text of docs/ had 18,600 words, and the limit is 16,000. A model read it beside `--help` and `kedge.h`. As before, removing repetition saved only about 700 words.
The choice was then to drop limits, to pack the sentences, or to give some text another home. The first two had both been tried, and undone.

So about 2,200 words that a user does not need to run a job moved, unchanged, and the manual links to each:

- the byte layouts of bundles, codecs and a node's disk, to `internal/format`, whose pages are still installed;
- the leader's rules, to its package.

Some figures and the notes for contributors moved too, by a count that wrongly included the README. They went back.

`wc -w` also took the dashboard's picture for 2,200 words. Only the README shows it, and it now lies beside the dashboard.
The numbered promises were not touched. The known issues gained the mistakes that [Kedge cannot notice](bugs/saved-set-reopened.md), which only this journal had.
