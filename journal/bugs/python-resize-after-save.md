# python-resize-after-save

Script: `test/privileged/bindings/python-resize-after-save.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, where copy-on-write is allowed.

**How it showed.** `x.resize(n)` after a save raises ValueError and ends the job, though the manual says "you may resize them".

**Cause,** by the finder's reading. The client keeps a reference under copy-on-write: client/python/kedge/_client.py:193.

**Fix.** None has been tried yet, and the script is expected to fail.
