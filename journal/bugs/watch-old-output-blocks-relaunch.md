# An earlier trial's output stops a relaunch

Script: `watch-old-output-blocks-relaunch.sh`. A model that tested the clients and `kedge run` found it. 0.3.0 has it too.

**How it shows.** The program began its output anew over a trial's, and was killed before its first set. The job was given up with 70.

**Cause.** With no checkpoint, an output is cut back to what it held at the first start. Those bytes were gone.

**It is open.** Kedge cannot tell whether the program has begun the file anew or only trimmed it, nor whether it will do so again. The refusal loses nothing, and says to delete the old output and run the job again.

| Built, and undone | Why |
|---|---|
| Move the file aside, if the job has no watched files to start from | A model that tested it showed a job that starts from a file of another name, and only trims its output. It ended with 0, and without the steps that it had kept. `watch-spin-up-output-moved-aside.sh` guards against that. |
| Leave the file as it is, since a first start cuts it again | Both scripts passed. But a script that empties the file only once would keep the failed launch's lines, with status 0. |

Closed by [the one rule](../one-rule-for-watched-sets.md) (`watch-old-output-blocks-relaunch`): an output is cut before its first record with a later label, and a bare `--output` is refused.
