# reshard-shorter-list-never-saves

Script: `test/privileged/bindings/reshard-shorter-list-never-saves.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a full load on another count, a `Same` list has one array fewer. The save is refused for lacking "batches/5", so the job cannot go on there.

**Cause,** by the finder's reading. The leader judges by what is next saved, and not by what was loaded: internal/control/coordinator/attempts/layout.go:48.

**Fix.** None has been tried yet, and the script is expected to fail.
