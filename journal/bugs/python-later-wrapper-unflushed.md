# python-later-wrapper-unflushed

Script: `test/privileged/outputs/python-later-wrapper-unflushed.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A TextIOWrapper that is put over the output's binary file after the first save is never flushed. Steps 6 to 10 are missing after a resume, with no error.

**Cause,** by the finder's reading. client/python/kedge/_flush.py:69 reuses the first search for as long as those objects live.

**Fix.** None has been tried yet, and the script is expected to fail.
