# Import, export and the files commands

## Each command is a run, and its ranks must agree on a name

A script may call `kedge files save` many times in one launch, with one `KEDGE_RUN`. Used as it is, every
call would be checkpoint 1 of the same run.

- Adding the newest checkpoint's ID needs no state. But a rank that fails before its call, in a script
  that carries on, would complete the others' waiting attempt with its *next* directory: a mixed checkpoint.
- Adding the step is safe, but makes `--step` compulsory, and a restore has none.
- Chosen: each rank counts its commands in a file beside the socket, before anything that can fail. Ranks
  that fall out of step are in different runs, and commit nothing.

100 rounds of restore and save by 8 ranks took 10 s, and no command was fenced by its successor.

## What a restore replaces

Files that Kedge did not write are never deleted, and after a crash the directory may hold restart files
that are newer than the checkpoint. So the old directory is kept beside the new one unless `--delete` is
given. Modification times and links are saved too, since programs pick their restart file by them.

## Export and a running cluster

The first version looked for a leader for 1 s. A test that wiped the leader's node just before the export
failed with "no durable checkpoint"; with an older durable one, it would have quietly exported that. Waiting
longer would slow every export from a store with no cluster. Now it opens a plain connection to each voter
in the lease: if all refuse there is no cluster, and otherwise it waits out the election.

Pinning the checkpoint for the length of an export would protect it from collection. It was dropped: pins are
not counted, so the export's unpin could remove one that an operator had set meanwhile. An export that loses
its checkpoint fails and says to pin it. Where a pin is the only way to drain an older one, it is left in place.

## Speed, in the first release

Seconds for the whole command, on random data and a local cluster of 4 nodes, whose disks and store share
one disk. Ranges are over 3 runs, on a 32-core AMD EPYC VM that was busy with other work (load average
60 to 72).

| | 4 files of 4 KiB | 2,000 of 4 KiB | 4 of 128 MiB |
|---|---|---|---|
| `cp -r`, then `sync` of each file in turn | 0.02 | 0.92-1.14 | 0.42-0.44 |
| `import` as 4 ranks, until durable (three copies) | 0.11-0.13 | 0.18-0.19 | 1.14-1.72 |
| `export`, synced | 0.03-0.07 | 0.16-0.21 | 0.62-0.75 |
| `export -` of one file, into `cmp` | 0.03-0.06 | 0.04-0.05 | 0.39-0.59 |
| `files save` alone, until saved (two copies) | 0.04-0.09 | 0.17-0.23 | 0.71-0.88 |
| `files restore` alone, synced | 0.03-0.05 | 0.44-0.52 | 0.76-0.88 |

```sh
go test ./test/data -run '^$' -bench Commands -benchtime 3x
```
