# A program that opened Kedge a second time could not restore

Script: second-open-fails. A model that tested the clients found it. Release 0.3.0 has the bug too.

**How it showed.** Under `kedge run`, a program with two phases closed Kedge and opened it again. Its second restore failed, and blamed a `KEDGE_RUN` that the user had not set.

**Cause.** Both handles took the launch's ID for their run. Only the SCR and VeloC libraries added a count (veloc-second-init.md).

**Fix.** A process remembers the runs that it closed after a checkpoint call, and adds a count to such an ID. All ranks make the same calls, so they agree, even if one of them opened Kedge once more only to look.
An ID that the program gives in its options is left alone.

**Test.** The script, which failed before, with and without a communicator.

**Cost.** 24 bytes for each run that a process closes.
