# Directories in one order

## The problem

Three pairs of directories under `internal` imported each other: `launch` and `ops`, `control` and `node`, and `store` and `format`. `launch` was a fifth of the code, and held both the supervisor and the code that follows users' files. "Witness" and "keeper" had five meanings each, and the next features need the second word for something else.

## What was done

Packages moved until each directory imports only those before it, and `test/tree` checks that order with no exception. [Internals](../docs/internals.md#code) has the table. It was one commit with no change of logic, made after the first forms of several fixes had been applied, and before their authors went on.

The only import that no move could mend was that of the local cluster, which needed the test server's URL. The server and the cluster now share a package of names, `launch/served`, and the laboratory reads the server's counters itself.

## What was left alone

Protobuf's messages and fields keep the words `Atlas`, `lone`, `thinned` and `witnessed`, since some of those names appear in JSON. So does the entry `RUN.keeper` beside an output. The watcher's own `witness` and `keeper` types, and the laboratory's, still have those names.

## What went wrong

The renames were made with `sed`, and the compiler was the check. That caught a local variable that hid the package `arrays`, and fields of S3's XML that were named `Bucket`. It cannot catch a planted bug whose pattern no longer matches its file, so each pattern was tried against its file as well.
