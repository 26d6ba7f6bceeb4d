# Stalled TLS handshakes took 300 KiB each

**Found:** by a tester (a model). 4,000 connections with an incomplete Certificate message took 1,306 MiB; now 82 MiB. Reading the code showed the same after a handshake.

**Cause:** crypto/tls buffers such a message up to 256 KiB, and nothing bounded the number of stalled handshakes.

**Fix:** A handshake may read 16 KiB, the oldest of more than 4,096 waiting handshakes is closed, and a later handshake message longer than a KeyUpdate closes the connection.

**Test:** `TestLongHandshakeMessageClosesTheConnection`, `TestLongMessageAfterTheHandshakeIsRefused`, `TestOldestWaitingHandshakeMakesRoom`.
