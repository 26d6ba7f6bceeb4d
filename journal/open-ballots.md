# Open ballots and the collection of failed writes

Two of 2.9 million seeds failed at 86413aa; `simulator.md` describes them. Only the chosen options were built.

## A proposal that returned after its fragments were collected

In 9448655023 all acceptors of a proposal had lost their slots, so 14 voters showed its version as abandoned. They did still show its ballot: promise 3.99, accepted 1.81.

| Option | Verdict |
|---|---|
| A returning server discards its proposal | The first guess. A predecessor may have accepts that its slot has acknowledged beside leftover ones, and inheritance merges both. Telling them apart needs a new stored field, and an error there loses a chosen proposal. |
| Collection asks the former holders | They may be dead, as here, or no longer listed |
| **No version is abandoned while a slot has a promise without its accept** | Chosen. It only delays a deletion, and changes no format. |

An accept is sent after 10 promises, and catch-up passes those on. If none of the 14 voters has an unaccepted promise or the proposal, those slots have accepted a higher ballot, and
every later prepare prefers that. It does not matter how the old accept comes back: by a join, an inheritance or a restored disk.

The cost is that a key under uninterrupted conditional changes collects only when a query falls between two ballots. That delay was not measured.

## Markers and a proposal that blocked each other

In 9449637935 the markers of a failed PUT prevented the cancellation of a proposal. Each failed resolution accepted it again, every 6 s, and so gave all 14 records a new sequence.
The marker on the lowest slot has to go first, and its holder waited for a record that had not changed for a deadline plus its stagger, 10 s.

The first diagnosis blamed the age check of `forgetAbandoned`, and the first script passed without a fix. Its holders had expired fragments of other versions, which make a key due in every pass, and
records are aged for the last second of the 6. The seed's holder had no such fragment, so it never examined the key.

| Option | Verdict |
|---|---|
| An expired fragment of the marker's version counts as its age | The first guess. A tombstone has none, and neither has a server that missed the landing. |
| Cancel the proposal beside markers of another version | Unsafe: such a marker may have replaced that of the proposal |
| Failed resolutions back off | 14 servers that each retry once a minute still change the record every 4 s |
| **An unconfirmed marker and an open ballot each have their own age** | Chosen. It is kept in memory, for up to 4,096 per partition, and expires later than the age of an unchanged record. |

Ballots are included because tag updates starve their resolution in the same way. With the first fix alone, one crashed proposer would have stopped the collection of a key for as long as it is re-tagged.

## Checks

Each of the three scripts in `openballot_test.go` failed in all 8 message orders before the change. Both seeds pass, which proves less, since any change alters their schedules.

1,220,000 fresh seeds passed: 20,000 from 9600000001, and 400,000 from each of 9601000001, 9602000001 and 9603000001. At one occurrence in 2.9 million, that checks for regressions, not for the two faults.

Of 142 mutants, "the fragments of a proposal are not collected" survived. Its script left 5 promises without their accepts, so the new rule kept the fragments too.
`TestChosenProposalKeepsItsFragments` has all 14 accepts, and fails without the older rule.
