# Two tests of isolation failed intermittently

**Found by** CI. Both depended on the order of goroutines in virtual time, because the product was at their limits.

| Test | Cause | Fix |
|---|---|---|
| `TestNewOpenLoopNearTheCapacityIsServedWithoutRefusals` | The rate that a queue guarantees doubled in steps. A step could end just below the arrival rate, and the queue then grew for over 20 s | The rate follows the queue with a lag of 1 s and does not fall, so it overshoots the arrival rate. In the model the queue ends after about 12 s |
| `TestEveryKindOfFloodYieldsUntilTheViewersLeave` | The initial burst credit gave a flood 1,850 to 2,050 a second in its first 2 s, against a limit of 2,000. A third of the runs failed | The credit is 0.4 s instead of 0.5 |

Both tests are unchanged. The cost is that a new bucket with a backlog loses its guarantee 0.1 s earlier.
