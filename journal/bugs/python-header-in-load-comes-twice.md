# python-header-in-load-comes-twice

Script: `test/privileged/outputs/python-header-in-load-comes-twice.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A header that is written inside the `load` block comes twice in `--output`. Status 0.

**Cause,** by the finder's reading. _client.py:205 flushes only as the block begins.

**Fix.** None has been tried yet, and the script is expected to fail.
