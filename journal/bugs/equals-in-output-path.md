# An `=` in an output's path was taken for the start of its mark

Script: `test/privileged/watch/equals-in-output-path.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use and a crash.

**How it showed.** `--output 'Re=100/log={step} ' --output-flushed` looks after a file `Re`. After a relaunch the log has a step twice, with status 0 and no warning. Without `--output-flushed`, no set is saved until the end, and the message advises that flag. The escape `\=` is not in the manual or the help.

**Cause,** by the finder's reading. internal/launch/watched/forms.go:50 cuts at the first `=`.

**Fix.** If an output has no file, but would have one were a later `=` the divider, the job is refused before its first save, and told to write `\=`. Refusing every value with two would refuse the manual's `log=Time = {time}`. An output that never existed is named at the job's end.
