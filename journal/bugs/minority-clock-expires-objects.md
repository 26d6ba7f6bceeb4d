# The wrong clock of one host made expiry delete new objects

**Found by** a tester (a model). With 5 servers 40 days ahead, a rule of 30 days deleted all 300 new objects. With 5 servers 40 days behind, conditional PUTs and
multipart objects were dated then, and expired once the clocks were corrected.

**Cause.** The first 5 replies gave the time if they agreed, and the servers of one host share a clock and answer their neighbours first.

**Fix** (`internal/protocol/wallclock.go`). Expiry and the collector of uploads use `QueryReachedTime`: a time that 8 of the 14 clocks have reached. A change whose first
clocks are over a minute behind its proxy's waits for 10 readings, whose median 5 slow clocks cannot set. The proxy's clock is evidence because the signature check
compares it with the client's. Always waiting for 10 would add a round to every tag update and conditional write.

**Cost.** Expiry needs 8 servers instead of 5 to read the time, and is late if 7 are down or behind. A proxy whose clock is over a minute ahead takes one more round for those changes.

**Tests:** `TestExpiryIgnoresTheFastClocksOfHalfOfTheServers`, `TestFiveSlowClocksDoNotBackdateAChange`.
