# Rows that waited in a compressor were lost

A model found it in 0.5.0, on the real programs.

**How it showed.** With `bz2.open(path, "at")`, even flushed at each row, the resumed job ends with 0 and a valid file that lacks steps 1 to 10.

**Cause.** The binding took the flush of the text wrapper for proof, though the compressor below kept the rows.

**Fix.** A checkpoint is refused while the program has a compressed output open. The core goes by its first bytes, or by its name while it is empty. Python also looks for a compressor over the descriptor. See [rule 4](../where-saved-rows-are.md).

**Test.** `test/privileged/outputs/python-compressed-file-unflushed.sh` failed before the fix.

**Cost.** A program that appends whole members must close the file before each checkpoint.

**Elsewhere.** The core's check serves zlib in C, Go's compress packages and `--output` too.
