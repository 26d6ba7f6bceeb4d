// Package feed holds the rules by which the servers' lists of changed keys become a change feed. It performs no I/O and
// reads no clock except through a Host, so the proxy and the simulator run the same code. docs/design/change-feed.md
// explains the rules.
//
// A state is logged once the feed has an event whose state covers it. Everything rests on one invariant of a cursor, which
// is a position in one server's list of changes: each confirmed record at or before the cursor is logged. A Reader
// therefore needs only the changes after the cursor and the unconfirmed records, from five voters.
package feed
