# An output comes back, or the restore fails

## The problem

0.7.0 took a missing directory of spares for the user's word to begin a watched output anew. [A lost node](bugs/local-output-begun-anew.md) and [a packed directory](bugs/moved-directory-loses-month.md) take that directory too, so both lost saved rows with status 0.

## The word

An output now begins anew only for `NAME.kedge-anew`, as a library job's does, or if it was moved away after the job had finished. Either counts only until the run's first launch has started, since no user has a turn after that. A sign beside the spares carries it to later launches.

The first version judged a finished job's missing output before the rewind. `copied-job-loses-moved-output.sh` then lost a month that a rollback had put in a cut. The check now follows the rewind.

## Where the spares lie

| Place | Result |
|---|---|
| Beside the output, with a refusal if both are gone | It was built first. Five scripts that lose a node with its log then ended with 70, and a fault would have needed a person. |
| In the store | A bucket has no append, and a save would wait for the store. |
| Always in the working directory | A job that runs from a home directory would fill its quota with the outputs of a scratch file system. |
| There, for outputs below it and on the nodes' own storage | Chosen. A node's spares go by its number in the launch, which its replacement takes over. |

A restore looks in both places, so the spares of earlier releases need no migration.

A job of one node cannot tell its own storage from a shared one, so such an output outside the working directory keeps its spare beside it. After a lost node, that restore fails and asks.

## A file that was made after the set

[Such a file](bugs/later-month-left-in-place.md) is left out of the checkpoint if it has no record of the set. The node that made it knows the order from inotify, if it also made part of the set. With `{rank}` in both names, only that rank's part counts, since ranks drift.
Otherwise the birth time decides, where the set and the output are on one mount. With neither, the file stays as before. A name that another file had at the set is left to the trial of ended months, which needs its mark.

The first version dated a set without its `--done` file, and [took a header from a right program](bugs/month-opened-with-set-loses-header.md). With `--done`, only that file now dates a set, so a node that has not made one goes by birth times alone.
