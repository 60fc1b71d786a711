# An upgraded VeloC job took links that were not its own for abandoned ones

Scripts: veloc-upgrade-staged-in-again and veloc-upgrade-other-jobs-name. Both show regressions of [an earlier fix](veloc-rollback-to-old-release.md).
That fix's author named the first risk, and a model that tested the libraries' fixes found the second.

**How it showed.** A job of 0.3.0 had taken over a mesh, and staged it in again in a run that was later rolled back. It was offered no mesh, and went on without it.
A job that only reads a name which an upgraded job writes was refused, or after a rollback was given an older version.

**Cause.** A link counted as the job's own if its time fell within a run that the job had left, even if its note had another job's token.

**Fix.** Only a checkpoint's label or the job's token now makes a link the job's own, and a link with any token is never in doubt. A time can only raise a doubt, which refuses a run that asks for the name.
The doubt is noted in `.kedge-writers`, so it lasts until the user settles it. It used to end with the job's next checkpoint.

Undoing the earlier fix was rejected, since a plain rollback would then give a wrong sum again. With times limited to doubts, a wrong guess costs a refusal that names both ways on.

**Tests.** The scripts, which failed before.

**Cost.** A job whose abandoned links have outlived their checkpoints is refused until they are moved away. **That is open**, as veloc-old-release-links, which passed while times decided.
The first script has both kinds of link, with the same kind of times and no label, so no rule can offer the one and pass over the other.
