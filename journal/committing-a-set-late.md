# Copying a watched set early, and committing it late

## The problem

A program may make a set at its full size, and still fill it when it begins the next. If a rank dies then, the set has a later label, whole sizes and no writer.
0.6.0 learned of such overlaps from inotify, which tells a node only of its own changes. So it [saved a torn set](bugs/watch-torn-set-in-others-directory.md) if another node had made the directory, and the job ended with 0.

## The options

| Option | Result |
|---|---|
| Hear more, as by having each node list the shared directory | Thousands of nodes would poll one directory, and could still come late. |
| Wait for two later sets, and then copy | It was built for 0.6.0. A program that keeps two sets had deleted each one by then, and saved nothing. |
| Copy after one later set, and commit after two | Chosen. A dead rank begins no set. It replaces the 237 lines that followed inotify with 91. |

`--done`, a rename to the fixed name and an exit with 0 say outright that a set is finished, so those commit at once.

In 0.7.0 a format or a command in `--check` did so too, which [was taken back](no-set-unsaved-in-silence.md). That was a trade: it spared OpenFOAM, LAMMPS and NetCDF jobs an interval at each failure, and 0.6.0's doubt did cover them where one node heard everything.
A check that passes an unfilled file of full size, with a program that overlaps its sets, gave a torn checkpoint.

## What the prototype lacked

- **It committed a stale copy.** A program may open the set again between the copy and the commit. Each node now compares its slices first, and a changed set is copied again. That turns a job which 0.6.0 ended into a right one.
- **It copied only the newest finished set.** A watcher that looked late could have committed an older one at once, and a crash then lost both. Now the newest sure set is saved first.
- **It stopped judging while it waited.** If a rank wrote no more sets, the job ran on unprotected. Now a later set that is sure takes the copy's place.
- **It counted a later set by one file.** Where several ranks share a pattern with no `{rank}`, a later set counts only with as many files. To ask that of a single process too was a first guess, but would keep a whole set waiting for ever behind stumps that lack a file.

The first comparison listed the set again, and gave the copy up on any error. But a program that keeps two sets deletes this one at just that moment, so a slow purge could have cost every copy.
That was found by reading, after all the scripts had passed. A file that has gone or shrunk now changes nothing, as for a set that is already saved.

## How it is checked

`rule_test.go` has ranks that overlap their sets, and a Session that looks once more after they have died. With a check that switches the wait off, it gives a torn set at one of its first seeds.
The fault suite's checker now asks for two later sets, and catches the planted bug `one-later-set`. Its four watch scenarios, of 34 faults each, had no violation at a load of 25 to 90 on 32 cores.

## Cost

`test/measure/watched-costs.sh` has four nodes on one machine. Release 0.6.0 and the change ran alternately, three times each. The machine was busy, with a load of 23 to 28.

| | 0.6.0 | Now |
|---|---|---|
| First launch, 64 files of 1 MiB | 0.11 to 0.14 s | 0.14 to 0.23 s |
| First launch, 2,000 files of 4 KiB | 0.22 to 0.66 s | 0.25 to 0.35 s |
| From a crash to the next start, 64 files | 0.71 to 0.74 s | 0.67 to 0.79 s |
| The same, 2,000 files | 0.98 to 1.01 s | 1.00 to 1.06 s |
| A commit after the first, 64 files | 33 to 50 ms | 39 to 52 ms, and 123 to 189 ms in one run |
| The same, 2,000 files | 44 to 61 ms | 18 to 54 ms |
| Sets lost at the crash | 1 | 2 |

The differences in time are within the noise. A held save has one more order, in which each node looks for writers and asks for each slice's attributes. That was not timed by itself.

The real cost is the interval. A failure at a random moment loses 2.5 intervals on average, in place of 1.5, or 0.5 with `--done`. With a set every 10 minutes and a failure every 3 hours, that is 14% of the runtime in place of 8%, or 3%.
The copy also stays in `/dev/shm` for an interval, and an allocation must have time for three sets. The log says so once in each launch, and names `--done`.
