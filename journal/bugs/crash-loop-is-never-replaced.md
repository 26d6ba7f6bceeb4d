# A server in a crash loop was never replaced

**Found** by a model that stressed a running cluster. A server ran for 3 s of every 10 s and never voted. It still had all its slots after five dead-server timeouts.

**Cause.** One probe that found the server catching up cleared its downtime.

**Fix.** An outage lasts until a probe finds the server caught up. Only a probe that finds it down can end the timeout, so a long catch-up is not replaced.

A balance of downtime that drains while the server works would also catch a server that votes between its crashes. It was not built: such a server still serves, and the balance would delay the return of every dead server or need a second rule for that.

The first fix counted the whole outage at every failure. A tester (a model) found that one missed probe or one restart during a catch-up of over 15 minutes then rebuilt the whole disk elsewhere,
and removed a draining server for good. The whole outage now counts only from the third failure.

**Cost.** A server that fails twice more during a catch-up of over 15 minutes is replaced at once.

**Test.** `TestOutageLastsUntilTheServerHasCaughtUp` and `TestOneShortFailureDuringALongCatchUpReplacesNoServer`.
