# One control character in a row made a text output's header come again

Script: `test/privileged/outputs/coloured-row-doubles-header.sh`.

**Found by** a model that tested a fix.

The class is WRONG, and the trigger is plain: a job resumes, and some row in the first MiB of its `--output` has a colour's escape, a backspace or a NUL.

Promise 15 and outputs.md say that Kedge writes the header to the launch's file, "so that the model does not write that again". Here the header is a plain first line of text, so this is not `binary-header-comes-twice`.

A model writes `step state` if its file is empty, and colours one warning red. After a resume the file has the header again between steps 3 and 4. The job ends with 0, and nothing warns.

`are_lines_of_text` in `client/c/outputs/primer.c` rejects the whole output for one byte below a space anywhere in its first MiB. `kdg_read_primer` then finds no header, so the file gets no primer, and a second header is not refused either.

It is a regression from 0ba4477a, since the script passes with that change's parent's `primer.c`. Release 0.5.0 had no primers, and fails too.

A small fix is to count ESC, backspace and BEL as text. Beyond the first line, one could also allow a small share of other control bytes.

**Fix.** A terminal's control characters count as text. An output with a NUL in its first MiB is still taken for [binary](binary-header-comes-twice.md).

**Test.** The script, which failed before the fix.

**Cost.** None.
