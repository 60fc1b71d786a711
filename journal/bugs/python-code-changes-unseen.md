# A Python set-up is recalled after its own module was replaced

Script: `test/e2e/set-up/python-code-changes-unseen.sh`. A model found it, as a tester.

**How it shows.** The relaunch runs the new code with the old code's result. The module lay in a zip file, or in `libocean/` beside a virtual environment, or was replaced between its import and the set-up.

**Cause.** A file that could not be read was summed by its name. Any path that began with the prefix and `lib` counted as installed. A file was summed as it was at the set-up, and not at the import.

**Fix.** A module in an archive is summed as that archive, and one with no source as its bytecode. Only `lib/pythonN` under a prefix is installed. Nothing is remembered or recalled if an own module cannot be read, or if its file, or a link or directory on the way, was replaced after the process began.

**Cost.** A wrapper that copies the modules and then runs Python with `exec` gets no remembered set-up, since its process is older than they are. A package in the environment's `site-packages` is still not summed: every rank would read thousands of files.
