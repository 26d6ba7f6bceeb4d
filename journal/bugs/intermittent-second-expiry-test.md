# The test of a second expiry failed on two cores

**Found by** one run of the README's test command on two cores.

**How it showed.** `TestSecondExpiryPassesTheReservationOfAFailedUpdate` got "concurrent requests outbid every ballot".

**Cause**, by reading. Passing a reservation needs 14 promises, so one late reply gives that permitted refusal. The test repeated its first attempt after it, but not its second.

**Fix.** The test repeats both, and still requires the second to succeed. It permits only a refusal other than `ReservedError` before that; a first version permitted any error. The product is unchanged.
