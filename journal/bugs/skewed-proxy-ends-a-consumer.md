# One proxy with a wrong clock ended every consumer that reached it

**Found by** a model that read the feed's client.

**How it showed.** A proxy whose clock is off by more than 15 minutes answers `403 RequestTimeTooSkewed`. `ecstore notify` and `ecstore feed follow` exited, although their location named a healthy proxy too.

**Cause.** `feedclient.IsTransient` took every 403 as permanent, so the client neither repeated the request nor moved to the next proxy.

**Fix.** The error is transient. If the wrong clock is the consumer's own, it logs each refusal and continues once the clock is right, and `FeedConsumerBehind` fires in the meantime. Correcting the signature's time
from the response, as the AWS SDKs do, was rejected, because one wrong proxy would then make the healthy ones refuse the client.

**Test.** `TestFollowLeavesAProxyWithAWrongClock`.
