# halt-refused-between-saves

Script: `tools/halt-refused-between-saves`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: promise. Rank: 3.
- Promise: R5; also O11 (import is "refused while the job runs").
- For users: `kedge halt` cannot stop a job that uses the manual's `kedge files save` loop; it says that no run is going on, and the job runs to its end.
- How it showed: halt during a round exits 2, and the job does all its rounds. A signal stops the same job with 75. In the same state `kedge clean` and `kedge import --force` were accepted, and the import made the running job give up with 70.
- Cause: internal/control/coordinator/commands.go `halt` (and clean.go:26, ops/archive/import.go:76) take "no rank is connected" for "no job". The loop's ranks connect only inside each `kedge files` command. The same holds for any job between launches, or before its `kedge_open`.
- Fix: let the leader know that a `kedge run` is attached (it has a watch link), keep a halt for it in the status, and refuse import meanwhile unless it comes from that launch.
