# old-allocation-cuts-copied-output

Script: `test/privileged/outputs/old-allocation-cuts-copied-output.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A cut-off allocation cuts its successor's finished output, once that has been copied without attributes.

**Cause,** by the finder's reading. stamp.c:50, takeover.c:102.

**Fix.** None has been tried yet, and the script is expected to fail.
