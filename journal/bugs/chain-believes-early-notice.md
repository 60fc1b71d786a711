# A successor believed a hand-over that had not been made

Script: `test/privileged/launch/chain-believes-early-notice.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault, in a narrow window.

**How it showed.** The old job dies just after its notice says "handed over". Its successor quits, and nothing is queued.

**Cause,** by the finder's reading. launch/runner.go:234; launch/supervisor/lobby.go:166.

**Fix.** The notice before a hand-over is marked as an offer. An heir takes that for no word, and goes by the store log and by Slurm.

**Cost.** None.
