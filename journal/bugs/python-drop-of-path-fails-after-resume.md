# Python's drop failed on a Path in every resumed run

Script: `test/privileged/bindings/python-drop-of-path-fails-after-resume.sh`.

**Found by** a model that tested the system.

**Class.** CRASH. The trigger is plain use.

**Promise.** outputs.md says that `drop` finishes an output, and python.md that errors are subclasses of `kedge.Error`. `output_path` is declared to take a path. `drop` is annotated with `str` only, but accepts a path until the job has a checkpoint.

**How it shows.** A model names each month's output by a `pathlib.Path`, and gives the same object to `drop`. An unbroken run works. After any resume, each launch ends at the next month's end with `TypeError: unsupported operand type(s) for +: 'PosixPath' and 'str'`, and `kedge run` gives up.

**Cause.** After a load, `Client.drop` in client/python/kedge/_client.py calls `Saved._parts(name)`, which adds a string to the name.

**Release 0.5.0** has it too.

**Suggested fix.** Begin `drop` with `name = os.fspath(name)`, and annotate it as `output_path` is.

**Fix.** `drop` takes a path, as `output_path` does. The other methods that name an output already did.

**Test.** The script, which failed before the fix.

**Cost.** None.
