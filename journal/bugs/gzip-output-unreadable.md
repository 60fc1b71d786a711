# A gzipped output was unreadable after a resume

A model found it in 0.5.0, on the real programs.

**How it showed.** A Python model writes an output through `gzip.open(path, "at")`. After one kill and resume the job ends with 0, and `zcat` fails with "invalid compressed data" and gives none of the 20 rows.

**Cause.** The mark fell inside a member, and the resumed run began a new one there.

**Fix.** A checkpoint is refused while the program has a compressed output open. The core goes by its first bytes, or by its name while it is empty. Python also looks for a compressor over the descriptor. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/gzip-output-unreadable.sh` failed before the fix.

**Cost.** A program that appends whole members must close the file before each checkpoint.

**Elsewhere.** The core's check serves zlib in C, Go's compress packages and `--output` too.
