# A watched job cannot resume once a finished output lies in a read-only directory

Script: `test/privileged/watch/watch-archived-output-bars-resume.sh`.

**Found by** a model, as a tester.

**Class:** CRASH. The trigger is unusual: an earlier log was moved to a read-only archive, and a link was left in its place.

**Promise:** Promise 4 says that the job resumes. It did in 0.5.0, and the changelog asks only for room for the copies.

**How it shows:** Each run begins a new log, and `--output "log.*={step} "` names them all. The first log is archived read-only, behind a link. Every later launch fails with "keep a copy of the saved rows: permission denied; make room for 9 bytes", and the job gives up with 70.

**Cause:** `keepSpares` in internal/launch/watched/spares.go copies each restored output beside its real file, and fails the launch if it cannot.

**Release 0.5.0:** It does not have this bug.

**Fix.** An output in a directory that the user cannot write in gets no spare.

**Test.** The script, which failed before the fix.

**Cost.** If the program empties such a file, it is ended, but the rows are not kept.

**Elsewhere.** The trial of such an output needs no spare to end.
