# A second try was saved without its files

Script: retry-saves-no-files. A model that tested the client libraries found it. Release 0.3.0 had it too.

**How it showed.** The agent stalled, and a required call timed out. The program called again with the same step, and that checkpoint became durable with the regions and no file.

**Cause.** A call that had told the agent of its files, or was skipped, deleted them and forgot their names. A call that succeeded did the same, so the mistake also hit
ranks that try again for another rank's sake, and a last required checkpoint that repeats the loop's step.

**Fix.** A call that fails keeps its files as long as the rank still holds their directory, so the second try has them. Any other call keeps their names, and a call with the same step
is refused until each is written again or withdrawn. (At first one was enough, and a model that tested the fix saved a part of the files so.) A new name shows that the call is no second try, and `kedge_skip` has no step to go by. A call with another step forgets them, since not every checkpoint needs files.
The drop-in libraries forget them at once, because two of their checkpoints may have one step.

**Tests.** The script, `TestASecondTryIsNotSavedWithoutItsFiles` and `TestASecondTryIsNotSavedWithSomeOfItsFiles`. Each failed before its fix.

**Cost.** After a timeout the files stay in memory until the next call. A program that means to save one step first with files and then without must withdraw them with `kedge_unprotect`.
