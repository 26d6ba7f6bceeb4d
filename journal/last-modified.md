# Last-Modified as a validator

## Problem

Last-Modified was the second in which the upload began on its proxy. A client that sent it back in `If-Modified-Since` got
304 for a newer version written in the same second, by an upload that had begun earlier, or by a proxy with a slow clock.
`If-Unmodified-Since` joined ranges of two versions in the same cases. RFC 9110, section 8.8.2.2, lets a server rely on a
date only if it knows that the object did not change twice in that second.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Never answer 304 to an equal date | Correct for one clock, and no client ever gets 304 by date |
| Send an earlier date until the version is a deadline old | Needs synchronized clocks. HEAD and a listing disagree for 6 s, and a tile overwritten every few seconds never validates |
| Give each version a later second than its predecessor | A key with 100 writes a second moves 100 s into the future each second, and two concurrent writes still pick one second |
| Flag a version whose predecessor has the same second | Misses two concurrent writes that both see an old predecessor |
| **The flag, and land replies that list other unfinished writes** | Chosen. The rule and its argument are in `protocol/modification.go` |

The date is now the data timestamp, so it follows the order of versions. The flag is the top byte of the stored time, which
was always 0. An uncontended PUT sends no extra byte, and encodes its headers again only if it crosses a second.

The cost is that a version written in the same second as its predecessor never gets 304 by date. It still does by ETag.

## Self-copies

A self-copy advances the date without landing anything, so a concurrent PUT cannot see it coming, and could commit the
same or an earlier second. It therefore commits its headers with the old second first. If none of its 10 replies lists an
unfinished write, every later write sees its timestamp, and a second update publishes the new second. That update takes the
timestamp directly after the first, so it cannot undo a concurrent self-copy. It runs at most once per key and second.

A self-copy with tags and a precondition, or with a checksum algorithm, used to read the object and write a new version. It undid a
concurrent PUT, DELETE or update in 18 to 30 of 30 races. Without a precondition the tags were a second update, which landed on a
concurrent PUT's version in 25 of 30.

| Option | Verdict |
|---|---|
| Write the copy as the direct successor of the version read | Not built. It still undoes a concurrent tag update |
| A third register for the checksum | Not built. Every state and message grows, for a rare call |
| **One commit for both registers, with the checksum as a stored header line** | Chosen. Older proxies can read it. Repeated headers take the timestamp directly after those read, so a concurrent replacement wins, with the checksum that it read |

That replacement undid a concurrent change of the algorithm in 76 of 100 races. The checksum that stays is correct for the bytes. No order of the two
helps, because whichever commit comes second replaces a value that it never saw. Returning to the upload's algorithm on every replacement would be
linearizable, but would lose the algorithm without any race, unlike AWS and the first release. Only the third register fixes it.

A delete lands nothing either. Both updates of a self-copy and a GET can fit between a delete's query and its commit, and the
tombstone then hid the self-copy's second from the next write. This was first left open, as needing a stalled proxy and a wrong clock
together. It needs neither: the next write only has to fall into the self-copy's second, and a failed delete can spread at any later time.

| Option | Verdict |
|---|---|
| Announce a delete in a synced round | Not built. Doubles the fsyncs of every delete |
| Remember a delete's query in memory for one deadline | Not built. Misses a tombstone that repair spreads later |
| A second tombstone above the self-copy | Not built. Could delete a PUT that followed the first |
| **A tombstone inherits a later header timestamp from the state that it replaces** | Chosen. No new field or request, and nothing changes without the race |

After the race the servers differ in the tombstone's header register, and repair or a read completes it as it does an unfinished update.
The rule applied 812 times in 20,000 seeds of the simulator, which all passed.

## Wrong guess

The first version passed the protocol's tests and failed on real servers in both directions. The storage server keeps only
some fields of a request while it waits for the disk, and the two that select the list were not among them.

## Detailed rules

### The date of a conditional version

The data timestamp of a conditional version says nothing about when it was written, so its Last-Modified is the time of the ballot. If the promises show another unfinished write, that write may sort later but have an earlier date.
The conditional version is then dated before that write, though never before its base, and its date is [ambiguous](../docs/user/s3-api.md#dates-as-validators).
