# A resumed program emptied its output, and nothing noticed

Script: `test/privileged/watch/watch-emptied-output-unnoticed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use (LAMMPS's default for `dump`).

**How it showed.** Real LAMMPS empties its `--output` when it resumes. All frames that the durable checkpoint counts are gone, from every file. Nothing is said, a new checkpoint is saved, and the status is 0.

**Cause,** by the finder's reading. `w.marks` is not seeded from the restored marks (watched/marks.go:82), a file begun anew is excused (watched/cuts.go:40), and no former file is kept as for the library's outputs.

**Fix.** Each restored output is [on trial](../watched-outputs-on-trial.md), with a spare copy, until the launch has added a record to it. An emptied one ends the job with 70 before any save, and the next launch puts the rows back. `TestTheRowsOfAnEmptiedOutputComeBack` also covers a crash in between.
