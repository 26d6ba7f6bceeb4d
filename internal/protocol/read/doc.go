// Package read coordinates reads and listings. A Read finds a state of one key that is current, committed and, for a GET,
// rebuildable. A ListRound merges the replies of the servers into one page of a listing.
//
// docs/design/reads.md gives the rules.
package read
