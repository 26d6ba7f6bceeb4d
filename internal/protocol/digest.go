package protocol

import (
	"encoding/binary"

	"github.com/dchest/siphash"
)

// DigestKey is random per store. Clients never see it, so they cannot choose keys whose digests collide.
type DigestKey [2]uint64

// Digest identifies a key with one of its states. A server keeps Sum in memory for every key.
type Digest struct {
	Key DigestKey
	Sum uint64
}

// ComputeDigest returns Digest.Sum. Its value is part of the disk and wire formats.
func (k DigestKey) ComputeDigest(key string, id *StateID) uint64 {
	headers, tags := id.Metadata[RegisterHeaders], id.Metadata[RegisterTags]
	input := append(make([]byte, 0, 64), id.Version.ID[:]...)
	for _, word := range [...]uint64{
		siphash.Hash(k[0], k[1], []byte(key)), id.Version.Timestamp.dataNanos,
		headers.metadataNanos, headers.writer, tags.metadataNanos, tags.writer,
	} {
		input = binary.LittleEndian.AppendUint64(input, word)
	}
	return siphash.Hash(k[0], k[1], input)
}

// IsSettled reports whether the ID of the state and the index of its one fragment imply the whole report
// about the key.
func (k *KeyState) IsSettled() bool {
	return k.State.IsLive() && k.Confirmed == k.State.ID && k.Abstention == ReplicaVoter &&
		len(k.Fragments) == 1 && k.isDurable(&k.Fragments[0]) && !k.Fragments[0].IsDamaged
}
