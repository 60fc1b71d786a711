# A counter displaced the end of a VeloC round

Script: `test/privileged/veloc/veloc-counter-displaces-round.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A diagnostic's version counts its calls, and once equals the step of "ice". After a crash within a round, no kept checkpoint has one version of "ocean" and "ice", so the job can never restart. `list` gives a useless one as "last version of all names".

**Cause,** by the finder's reading. internal/control/catalog/rounds.go:123, `before`: ends are keyed by the version's number alone, and the newest with as many names wins.

**Fix.** Each group of names has its own end. An earlier checkpoint takes its place only if it has that version of the same names, and more.
