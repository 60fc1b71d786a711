# The environment's keys beat the profile in a store's URL

Script: `test/privileged/store/url-profile-loses-to-variables.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With `?profile=kedge`, as in the manual, and another service's keys in the environment, Kedge signs with those keys and is refused.

**Cause,** by the finder's reading. store/bucket_keys.go:54 lets only `credentials-file` beat the environment.

**Fix.** A `profile` in the URL has the keys read from the file, as `credentials-file` does.

**Test.** The script, which fails on 0.5.0.

**Cost.** None.

**Elsewhere.** The URL's other settings beat their variables already.
