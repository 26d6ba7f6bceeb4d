# Listings took a proxy beyond its memory limit

**Found by** a tester (a model). 32 clients that listed 1,100 objects with 8 KB of headers each took a proxy without a cache to about 600 MiB, against a limit of 448.

**Causes.** A round bounded its entries but not their bytes, so each of 16 listings could hold 2 MiB per server. A page kept every entry's headers, four times what it had reserved.
With both fixed the live heap was 140 MiB, but the process still reached 469 MiB: the collector lets the heap grow to its limit, which left nothing for the program.

**Fix.** A round holds 4 MiB of replies, and all rounds share another 32 MiB. Beyond that the proxy truncates a reply as if the server had stopped there, and asks for fewer entries next time.
A page keeps only the date and checksum of the headers. The heap limit is 48 MiB lower; 32 MiB still gave 455.

**Cost.** Concurrent listings of large entries need more rounds, and the collector runs a little more often.

**Tests.** `TestRepliesOfAllRoundsAreBoundedInBytes`, `TestTruncatedRepliesHideNoEntry`.
