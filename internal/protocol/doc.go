// Package protocol holds the values and messages of ecstore's consistency protocol, and the server's side of its rules.
// Like the packages below it, it has no sockets, disks, clocks or goroutines, so the proxy, the storage server,
// repair and the simulator all run this one copy.
//
// A server keeps a KeyState for each key, which a Mutation changes and a Reply reports, and a Partition, which
// admits requests.
//
// The coordinator's side is in subpackages, each of which imports only those before it. Package quorum defines an
// operation and counts votes and fragments, package read has reads and listings, and package change has writes, updates
// and deletes. Package recovery holds the background work of a server.
//
// docs/design/protocol.md gives the safety argument, and reads.md and writes.md beside it give the rules.
package protocol
