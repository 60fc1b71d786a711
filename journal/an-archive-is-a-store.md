# An archive is a store

Scratch is purged, and monthly restarts must last for years. The only ways to keep one were an export, which is as large as the raw state and needs agents to come back, and `cp -r` with `kedge init` and `kedge recover`, which checks nothing and was undocumented.

## The design

`kedge archive` fills an ordinary store, by the steps of a drain. The log names a directory, that gets its bundles and then its manifest, and the log lists and pins it. So there is no new format, and no new rule for what is kept or what a restore takes. Every command that works with no agents works on an archive, and one command serves to archive, to branch and to share.

| Way | Why not |
|---|---|
| One file for each checkpoint, as `tar` makes | It suits tape, but needs its own reader, its own verify and an import through agents. Tens of terabytes in one file cannot go on after an interruption. |
| Copy the directories, and call the code of `kedge recover` | Until that has run, the store's log does not match its data, so an interrupted copy makes the whole archive unreadable. Recovery also sets the doubts that belong to a backup. |
| Have the leader's nodes write the second copy | It is far faster at 80 TB, but the job must be running, and its links pay. It is the next step if one machine proves too slow. |

None of these was built.

## What had to be decided

- **The manifest loses its notices.** A record carries its ancestors' gaps, holds and missed pins. In a store that lacks those checkpoints, a missed pin would fail every later run. The ID, the step and the bundles' hashes stay.
- **The first entry already names the job.** Otherwise a job that is started on a half-made branch would begin from step 0. `archive-is-interrupted.sh` tries that.
- **One source.** A restore takes the newest ID, and IDs follow the clock. So two jobs in one archive would hand one's restart to the other. A job that was restarted from the archive looks just like a branch, so both need an archive of their own.
- **Each entry is a claim.** Two commands at once, or an unpin beside one, then fence each other and try again, with no lock. Claims are never compacted, so a thousand monthly runs leave two thousand entries.
- **Files are written anew, not copied.** Each chunk is decoded for its check anyway, and a drain in a hurry may have left some raw.

## Speed

The ocean model's 1.5 GiB, in one bundle of 891 MiB, took 2.1 to 2.3 s in three runs, with the reading back. `cp -r` and a sync took 0.7 to 3.3 s, in turns with it. The machine had a load of 50 on 32 cores, so this only shows that the disk sets the pace. Nothing larger was timed.

## What a tester found

A model that had not written it found a wrong answer within minutes: the archive knew nothing of rollbacks, so it [gave months that the job had left](bugs/archive-revives-abandoned-run.md) as the job's own.
