# A branch of the shipped examples was refused

Script: `test/privileged/watch/branch-of-example-refused.sh`. A model found it in 0.7.0, on the real programs, in plain use.

**How it showed.** Their restart files lie in `/dev/shm/$USER$PWD`, so the branch gave up, and was told to watch the original's files.

**Cause.** A checkpoint holds full paths, and nothing mapped them to the new patterns.

**Fix.** If the patterns differ only in their directories, the set is put back in the new ones.

**Cost.** A job that is given another job's store by mistake is no longer refused for its directory alone. That was already so for relative patterns.
