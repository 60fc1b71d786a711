# Agents wait for a bucket whose certificate has rotted, and name no way on

Script: `test/privileged/store/s3-rotten-certificate-has-no-way-on.sh`. A model found it, as a tester.

**How it showed.** MinIO answers each read of a rotten object with 503. Every new agent waited, and said only to check the server.

**Fix.** The message names `kedge rekey`, which writes the file again. Agents cannot do that themselves: a server that throttles gives the same answer, and only the certificate says which key is the cluster's.
