# python-many-blocks-pause

Script: `test/privileged/bindings/python-many-blocks-pause.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, with many blocks.

**How it showed.** 30,000 moving patches of 8 MB in all pause for 1.6 to 1.9 s, and `status()` reports under 0.2 s.

**Cause,** by the finder's reading. Each new place makes several ctypes objects: client/python/kedge/_fields.py:74. That time is not counted.

**Fix.** None has been tried yet, and the script is expected to fail.
