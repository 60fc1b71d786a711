# python-first-load-exception

Script: `test/privileged/bindings/python-first-load-exception.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** On a first run, an exception in one rank's `load` block does not fail it on the others.

**Cause,** by the finder's reading. With no checkpoint there is no verdict: client/python/kedge/_client.py:212.

**Fix.** None has been tried yet, and the script is expected to fail.
