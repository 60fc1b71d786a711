# A Python output that is opened beside other threads' files is never flushed

Script: `test/e2e/python/python-threads-lose-rows.sh`. A model found it, as a tester.

**How it shows.** Once in some hundreds of openings, with a short switch interval and six threads that write files, a plain `open` gave a file whose rows a crash then lost, with status 0.

**Cause.** The search stopped at any new file with no descriptor, such as one that another thread had closed.

**Fix.** A search [goes on until it has the file that asked](../no-search-for-buffers.md#python), and a file counts as known only once Kedge's method is in it.

**Cost.** A buffer costs one more look at the youngest objects.
