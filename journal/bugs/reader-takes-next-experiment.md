# reader-takes-next-experiment

Script: `test/privileged/bindings/reader-takes-next-experiment.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** After the store is moved aside and the next experiment runs at its path, an open checkpoint gives the new job's values under the old job's name and step.

**Cause,** by the finder's reading. Each read opens the store again by path and ID, and all new stores have the same IDs: client/python/kedge/_reader.py:44, `Serve` in internal/ops/contents/request.go.

**Fix.** None has been tried yet, and the script is expected to fail.
