// Package quorum holds what all coordinators of the protocol share. An Operation is a state machine that consumes
// replies and timer events, and emits requests through a Sender. It embeds an Exchange, which follows the epochs of
// its partition.
//
// Votes decides which states are current, and Evidence which are committed. Placements decides whether the fragments of
// a version survive further losses. KeyInventory applies the same rules to the scans of recovery.
package quorum
