# A VeloC program was given an older version, if the right one's manifest was slow

Script: `test/privileged/store/slow-manifest-gives-older-version.sh`. A model found it, in the fix of [slow-old-pin-called-lost](slow-old-pin-called-lost.md). No release had it.

**How it showed.** A job had versions 10, 20 and 30, and the manifest of 20 took 8 s to open. On new agents the program asked for the newest up to 25, and got 10. The job was rolled back past 20, with status 0.

**Cause.** A claim only glances at old manifests, and the leader reads those that it has missed in the background. It answered from its list meanwhile, where such a checkpoint is lost and has no step.

**Fix.** A request whose answer could change waits for that second read: a program's list of its versions, a command that names a step, and a pin or rollback of the unread checkpoint. A plain restore, `kedge list` and an unpin by ID do not wait.

**Cost.** A manifest that really hangs holds those requests for about two minutes after each new leader. With both copies of one replaced by named pipes, a VeloC job resumed at once, and its last drain took 110 s.
