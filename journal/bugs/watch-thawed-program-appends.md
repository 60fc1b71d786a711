# A thawed program appends to the live output

Script: `test/privileged/watch/watch-thawed-program-appends.sh`. A model found it in 0.5.0, on the real programs. Its trigger: ordinary fault.

**How it showed.** A replaced node thaws, and its program appends a row to the live output. A step comes twice, with status 0. A few steps later, it ends the live job with 70 instead. The script gives each host its own processes: on the plain `hosts`, the spare's watcher kills the frozen program, which hides this.

**Cause,** by the finder's reading. Nothing keeps an old launch from a name (watched/fence.go guards only the watcher).

**Still open.** The program opens the output by name before any process of Kedge's runs again. Only a mount namespace for each launch could take that name away, and Kedge does not start a watched script's ranks itself. It was not built.
