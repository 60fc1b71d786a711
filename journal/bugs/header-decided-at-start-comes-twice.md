# A header that a model decides on before its restore, and writes after it, comes again at each launch

Script: `test/e2e/outputs/header-decided-at-start-comes-twice.sh`. A model found it, as a tester. Its trigger is any resume. Each launch's file of `--output` begins empty in release 0.5.0 too.

**How it shows.** A logger notes at the start that its table is empty, and writes the header with its first row. The header comes among the rows, with status 0. No row is lost. Python's `utf-8-sig` does the same with its byte order mark: a file that was opened before the restore had three after three runs, and one that was opened after it had one.

**Cause.** [The primer](../priming-a-launchs-file.md) comes at the restore, when the model has already looked.

**Built, and undone.** A header that followed the primer at once was left out, and the script passed. But a second model, which writes that line above each pair of rows, then lost its second one, with status 0. Both models write the same bytes, so to refuse the first would stop the second too.

**Not built for 0.6.0.** Only a file that is primed before the launch would part them. That stops each program that begins with `status='new'`, before it has opened Kedge, so no rank could tell why. To do so only after a launch has repeated the line would cost each job that writes a title at every start the work of one launch.

**Fix.** [A resumed launch finds its saved rows](../seeding-a-launchs-file.md) before it starts, so Kedge no longer needs to know a header. The script failed before that, and is unchanged.
