# `mc` took one key for another, and a misspelled filter selected every key

**Found by** an independent test of the feed, with `mc watch` and with malformed configurations.

**The key.** `mc` decodes a key only if it contains `%2F`. The stream encoded such a key if it also had a slash, and sent `a%2Fb` unchanged, which `mc` reported as `a/b`. That key now gets an encoded leading slash, which `mc` removes.
Other clients of the stream see the encoded form of any key with `%2F`. The test is `testMirrorWithMC`.

**The filter.** An unknown element in a `FilterRule`, such as `<value>`, was ignored. The prefix was then empty, and the target got the events of all keys. It is now refused, as `TestUnsupportedDocumentsAreRefusedWithTheirCause` requires.
