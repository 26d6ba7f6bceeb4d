// Package protocol holds every consistency decision of ecstore as pure state machines. It has no
// sockets, disks, clocks or goroutines, so the proxy, the storage server, repair and the simulator
// all run this one copy.
//
// The server side is KeyState, which a Mutation changes and a Reply reports, and Partition, which
// admits requests. The coordinator side is a set of Operations (Read, Write, Update, Delete) that
// consume replies and timer events and emit requests through a Sender. Package recovery holds the
// background work of a server, which decides by a KeyInventory.
//
// docs/design/protocol.md gives the safety argument, and reads.md and writes.md beside it give the rules.
package protocol
