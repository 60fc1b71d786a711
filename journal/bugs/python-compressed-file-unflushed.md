# python-compressed-file-unflushed

Script: `test/privileged/outputs/python-compressed-file-unflushed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** With `bz2.open(path, "at")`, even flushed at each row, the resumed job ends with 0 and a valid file that lacks steps 1 to 10.

**Cause,** by the finder's reading. client/python/kedge/_flush.py:15 takes a TextIOWrapper's flush for proof, though the compressor below keeps the rows. The file is empty, so no magic number would show it.

**Fix.** None has been tried yet, and the script is expected to fail.
