# Large transfers did not yield if they preceded the viewers or outlasted a lag

**Found by** a tester (a model), who ported a test that had been deleted with the isolator.

**How it showed.** On 4 cores, 32 clients downloaded objects of 2 MB, and 1,000 GETs of tiles a second began 3 s later. The downloads were never slowed, and the tiles had a median of 7.3 ms and a p99 of 31.
In the model, a lag of 100 ms beside uploads left the viewers at 72 ms for good, instead of 1.2.

**Cause.** Only floods were paused to measure the base. Bulk work raises the latency to 1.25 times the base, so a base that included its delay, or a past lag, could never fall.

**Fix.** A calibration holds bulk work at its guaranteed rate for 1 s, in which the base follows the latency down quickly. It runs when viewers arrive beside heavy bulk work, and every 16 s while the base is more than
2 ms above twice its lowest value. The same load then gave the tiles a median of 1.4 ms and a p99 of 6.9, in one run each. A first version calibrated when the base had fallen by a third, but it does not fall after a short lag.

**Cost.** The downloads fell from 5.2 to about 1.3 GB/s beside the viewers. During a lasting lag, heavy bulk work loses 1 s in 16. After a lag, the viewers can wait 17 s for their usual latency.

**Tests.** `TestUploadsYieldToViewersThatStartWithThem` and `TestUploadsYieldAgainAfterALag`.
