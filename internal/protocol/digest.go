package protocol

import (
	"encoding/binary"

	"github.com/dchest/siphash"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/mutation"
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
	if mutation.IsDisabled("a digest covers the metadata") {
		headers, tags = MetadataTimestamp{}, MetadataTimestamp{}
	}
	input := append(make([]byte, 0, 80), id.Version.ID[:]...)
	for _, word := range [...]uint64{
		siphash.Hash(k[0], k[1], buffer.AliasBytes(key)), id.Version.Timestamp.dataNanos,
		headers.metadataNanos, headers.writer, tags.metadataNanos, tags.writer,
	} {
		input = binary.LittleEndian.AppendUint64(input, word)
	}
	if checksumRegister := id.Metadata[RegisterChecksum]; id.hasChecksumRegister() {
		input = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(input, checksumRegister.metadataNanos), checksumRegister.writer)
	}
	if id.HasDate() {
		input = binary.LittleEndian.AppendUint64(input, id.Metadata[RegisterDate].metadataNanos)
	}
	if writer := id.Metadata[RegisterDate].writer; writer != 0 {
		input = binary.LittleEndian.AppendUint64(input, writer)
	}
	if storedNanos := id.GetStoredNanos(); storedNanos != 0 {
		// The odd length tells the stored time from the other optional words.
		input = append(binary.LittleEndian.AppendUint64(input, storedNanos), 0)
	}
	return siphash.Hash(k[0], k[1], input)
}

// IsSettled reports whether the ID of the state and the index of its one fragment imply the whole report
// about the key.
func (k *KeyState) IsSettled() bool {
	isConfirmed := k.Confirmed == k.State.ID || mutation.IsDisabled("only a confirmed state has a digest")
	return k.State.IsLive() && isConfirmed && k.Abstention == ReplicaVoter &&
		len(k.Fragments) == 1 && k.isDurable(&k.Fragments[0]) && !k.Fragments[0].IsDamaged
}

func (d *Digest) Matches(key string, id *StateID) bool {
	return !id.Version.IsZero() && d.Key.ComputeDigest(key, id) == d.Sum
}

// MayUseDigest reports whether Digest.Report can succeed for r. The first step of a change needs the Reservation in the record.
func (r *Request) MayUseDigest() bool {
	fetchesKnown := r.Fetch.Mode == FetchTarget || r.Fetch.Mode == FetchDurable && r.Fetch.Version != r.Known.Version.ID
	return r.Kind == RequestRead && !r.NeedsWallClock && !fetchesKnown && (r.AllowsDigest || !r.Known.Version.IsZero())
}

// Report is KeyState.Report and SelectUnverified for a request with MayUseDigest, and a record that IsSettled, has
// the digest d and holds the fragment index. It returns false, and changes nothing, if the reply needs the record.
func (d *Digest) Report(request *Request, index Slot, reply *Reply) bool {
	switch {
	case d.Matches(request.Key, &request.Known):
		reply.State.ID, reply.Confirmed = request.Known, request.Known
	case request.AllowsDigest && request.Fetch.Mode == FetchNothing && reply.ReplicaState == ReplicaVoter && reply.Epoch == request.Epoch && reply.Assignment == nil:
		// A Read ignores the assignment of a reply with a digest.
		reply.Digest = *d
	default:
		return false
	}
	reply.Held, reply.IsVerified = 1<<index, request.Describe
	return true
}
