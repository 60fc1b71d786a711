# A flushed shared file was called durable with no copy

Script: `test/privileged/scr/scr-shared-file-with-flush.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use, then a purge.

**How it showed.** With `SCR_CACHE_BYPASS=0` and `SCR_FLUSH=1`, a shared file succeeds with no word and is listed as durable. Once the flushed copy is gone, nothing restarts.

**Cause,** by the finder's reading. client/scr/scr.c:170: the refusal needs `where == IN_KEDGE`; gather.c:141 clears `held` silently.

**Fix.** It is [held](../holding-every-scr-file.md) like any other shared file, and a restart reads it at its own path.
