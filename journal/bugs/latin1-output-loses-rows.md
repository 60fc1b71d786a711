# An output whose name is not UTF-8 lost its rows

Script: `test/privileged/watch/latin1-output-loses-rows.sh`. A model found it in 0.5.0, on the real programs. Its trigger: unusual.

**How it showed.** A wildcard `--output` matches a file whose name is not UTF-8. A restore moves the whole file to a cut, as one "begun after the checkpoint", and the job ends with 0 and only the later rows.

**Cause,** by the finder's reading. JSON garbles the keys of `Marks`: internal/launch/watched/save.go:33, first.go:28.

**Fix.** Records and start notes quote such names. A checkpoint of 0.5.0 has the garbled name, so there the file is cut by its records. Sets refuse such names, and `kedge files` keeps them as bytes.
