# Only a rehearsal's first run got its piped input

A model that fixed the launcher found it by reading. It has no script.

**How it showed.** A job that reads a pipe or a here-document ran unbroken, and then failed in the next run, which got no input.

**Cause.** Every run was handed the same standard input.

**Fix.** The rehearsal keeps and replays it, with the code that `kedge run` uses for its launches.

**Test.** `TestEveryRunGetsThePipedInput`. **Cost.** A temporary file as large as the input.
