# Strangers that sent a greeting kept the owner out

Script: `test/privileged/access/greeting-connections-shut-out-owner.sh`. A model found it in an independent trial of the fixes after 0.7.0.

**How it showed.** 1,900 connections that each sent a TLS greeting and nothing more stopped the saves of agents with 1,024 files.

**Cause.** Each had 2 s from the answer, so the kernel's queue moved too slowly for an honest handshake.

**Fix.** The patience falls by the time for which the newcomer has waited in that queue, down to 0.1 s. The queue then moves by ten doorways a second if it must. A stranger who can flood the host with handshakes can still take its processor.
