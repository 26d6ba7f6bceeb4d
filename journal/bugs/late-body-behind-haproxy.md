# A late body behind HAProxy undid a later write

**Found by** a tester (a model).

**How it showed.** A 5 s outage between boto3 and HAProxy began after the head of a PUT and before its body. The client left, and the key was written again. When the network healed, the abandoned bytes replaced that write on 5 of 5 keys.

**Cause.** HAProxy decides at the head whether the proxy must [wait for a FIN](retransmitted-request.md). The head was recent, and the body was not.

**Fix.** HAProxy marks every change, and the proxy waits if the body ends over 250 ms after the head. Cost: 100 ms for each upload that takes that long through HAProxy.

**Tests.** `TestChangeWithALateBodyWaitsForTheFIN` and `TestHAProxyMarksTheBodyOfEveryChange`.
