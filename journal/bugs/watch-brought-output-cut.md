# An output that the user brought was cut

Script: `test/privileged/watch/watch-brought-output-cut.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After a failed first run, the user brings a spin-up's set and its output, in two directories. The whole output is moved to a cut, and the job ends with 0 and without steps 1 to 100.

**Cause,** by the finder's reading. `Brought` is worked out for each directory alone (watched/first.go:127).

**Fix.** Every node first says whether the user has brought restart files, and each directory is judged with that answer. So the job is refused, as it is with one directory.
