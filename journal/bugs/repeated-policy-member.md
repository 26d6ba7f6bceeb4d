# A repeated JSON member dropped a restriction of a policy

**Found by** a tester (a model).

**How it showed.** A policy with two `Statement` or `StringEquals` members was accepted, and the `Deny` or the condition in the first was ignored. So was `"IpAddress": null`.

**Cause.** `encoding/json` keeps the last of repeated members, whatever their case, and a condition without keys was never examined.

**Fix.** A repeated member, a `null`, an empty condition and invalid UTF-8, which the catalog would have replaced, get `MalformedPolicy`. Cost: such a policy that is already stored grants nothing
until it is replaced, and the proxies log that.

**Test.** `TestNoStatementIsIgnored`.
