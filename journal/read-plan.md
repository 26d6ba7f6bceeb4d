# How a read spends its 28 requests

## Problem

A read must return a state that is current, committed and rebuildable, with two requests per slot.
On a hot tile the servers disagree most of the time, so the disagreeing case is the common one and
decides the tail latency.

The limit per slot has since become [one budget of 28](write-backs.md), and the planner was [rewritten](read-planner.md).

## Decisions

**Always aim at the oldest current state.** Sort the voters' first replies; the fifth oldest is
current, and so is everything newer. "Committed" only gets harder as a state gets newer, so no newer
register value is ever a better answer. Data with tags and data with headers each get their own
fifth-oldest reply, which is why the two registers are not jointly linearizable.

**Ask everybody before writing back.** With all 14 voters' replies, the fifth oldest is held or
exceeded by 10 servers: it is committed by arithmetic. A write-back costs an fsync on several servers,
and another first request costs a memory lookup, so a read that sees disagreement extends to all
healthy slots, and writes back only when some are slow or down. The first sketch wrote back as soon as
it had 10 counted indexes; it was dropped before it was built, because GET p99 would have followed
fsync p99.

**One target.** Two targets would split the second requests so that neither gets 10 fragments. The
target changes only when errors leave it with fewer than 10 counted indexes.

**Inventories.** A marker's slot list accounts for a fragment only within
the boot that stored it. A single bound on the inventory therefore either truncates after restarts or
sends hundreds of entries per reply on a key with 1,000 overwrites a second. The first version had two
bounds: 8 fragments of this boot, 256 in all. That was a wrong guess: the simulator found a refusal in
which the hidden fragment had landed after the commit, so that no slot list had it either. One bound
of 256 remains; fragments leave the inventory when they are retired, so it is short in practice.

**A version that may have been reclaimed is not current.** Five restored old disks and five restarted
servers without a marker satisfy "10 servers of any kind" for a deleted object whose tombstone is
gone. The same replies can also come from a live object that four servers missed and one lost. The
read cannot tell, so it refuses when at most five non-voters report a version and a markerless server
has reclaimed a tombstone at least as new.

**Large objects use the same machine.** Options:

| Option | Why not, or why |
|---|---|
| Second request opens a pushed stream of the range | A range read opens narrow streams; when one stalls, the other slots have used both requests and cannot supply the rest of the stripe |
| A dedicated connection per stream | The same, plus 10 connections per download at 600 servers |
| The first request pins the version, and the proxy pulls windows (chosen) | A healthy read costs 10 requests at any size. Any open slot can supply any stripe, so hedging inside a download is free, and the 4 spare slots keep their requests for failures |

A window names no version and is refused unless its stream is open, so it is flow control, like an
HTTP/2 window update, and does not count as a request. Opening a spare slot does. A download that
lasts over a second opens the spare slots early, since an overwrite would let them drop the version.

**Handoff fragments go only when all 14 home fragments are in place.** Dropping one as soon as the
version "survives two losses" races with losses that nobody has seen yet. The final confirm says
"complete", and only that retires handoffs.
