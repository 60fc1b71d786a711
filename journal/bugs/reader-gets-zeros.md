# reader-gets-zeros

Script: `test/privileged/outputs/reader-gets-zeros.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A reader that spans two restores gets 327,680 zeros in 388,890 bytes, with no error.

**Cause,** by the finder's reading. client/c/outputs/former.c:51 punches a hole in a file that may be open.

**Fix.** None has been tried yet, and the script is expected to fail.
