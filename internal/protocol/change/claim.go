package change

import (
	"encoding/binary"
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// abortOutcome is the outcome of an aborted upload. Every other one is an encoded uploadClaim.
const abortOutcome = "abort"

const (
	// maxListedAttempts bounds the encoded length of a claim.
	maxListedAttempts = 8
	// unlistedAttempts stands for the attempts that a claim of format 2 does not name.
	unlistedAttempts = 0
)

// claimTarget is the one publication that a claim permits.
type claimTarget struct {
	// Version is the ID of an unconditional version, which has the position below. The attempts of a conditional
	// completion share only its suffix, and follow Base.
	Version              protocol.VersionID
	IsConditional        bool
	Timestamp, WallNanos uint64
	Base                 claimedBase
}

func (t *claimTarget) getVersion() protocol.Version {
	return protocol.Version{Timestamp: protocol.NewDataTimestamp(t.Timestamp), ID: t.Version}
}

// uploadClaim reserves an upload for one publication, for as long as an attempt has made that or still may.
type uploadClaim struct {
	claimTarget
	// attempts has an odd nonce for each of them. An even one stands for several, and only a resolution removes it.
	attempts []uint64
	// isFormat2 says that the claim was decoded from format 2. Its next change stores it in the current format.
	isFormat2 bool
	// isPublished says that an attempt has taken effect. Such a claim never changes, and its encoding lists no attempts.
	isPublished bool
}

// These are the encodings of format 2. Their lengths differ from each other and from those of format 3.
type (
	positionClaim struct {
		Version              protocol.VersionID
		Timestamp, WallNanos uint64
	}
	baseClaim struct {
		Version protocol.VersionID
		// Owner is the only attempt, or unlistedAttempts.
		Owner uint64
		Base  claimedBase
	}
)

// decodeClaim returns nil if outcome is no claim.
func decodeClaim(outcome string) *uploadClaim {
	if old, isValid := decodeOutcome[positionClaim](outcome); isValid {
		return &uploadClaim{claimTarget: claimTarget{Version: old.Version, Timestamp: old.Timestamp, WallNanos: old.WallNanos}, attempts: []uint64{unlistedAttempts}, isFormat2: true}
	}
	if old, isValid := decodeOutcome[baseClaim](outcome); isValid {
		return &uploadClaim{claimTarget: claimTarget{Version: old.Version, IsConditional: true, Base: old.Base}, attempts: []uint64{unlistedAttempts}, isFormat2: true}
	}
	claim, encoded := new(uploadClaim), []byte(outcome)
	length, err := binary.Decode(encoded, binary.BigEndian, &claim.claimTarget)
	encoded = encoded[length:]
	if err != nil || len(encoded)%8 != 0 {
		return nil
	}
	claim.isPublished = len(encoded) == 0
	for nonce := range slices.Chunk(encoded, 8) {
		claim.attempts = append(claim.attempts, binary.BigEndian.Uint64(nonce))
	}
	return claim
}

// FindClaimedTimestamp returns the timestamp that the watermarks must stay below for the claim in record, the state of an
// upload's record. It is zero if there is no claim, or if that is published.
func FindClaimedTimestamp(record *protocol.State) protocol.DataTimestamp {
	outcome, _ := SplitOutcome(record.Values[protocol.RegisterTags])
	if claim := decodeClaim(outcome); claim != nil && !claim.isPublished {
		return protocol.NewDataTimestamp(max(claim.Timestamp, claim.Base.Nanos)) // One of them is zero.
	}
	return protocol.DataTimestamp{}
}

// encode returns "" for an unpublished claim without attempts.
func (c *uploadClaim) encode() string {
	switch {
	case c.isPublished:
		return encodeOutcome(c.claimTarget)
	case len(c.attempts) == 0:
		return ""
	}
	return encodeOutcome(c.claimTarget) + encodeOutcome(c.attempts)
}

func (c *uploadClaim) addAttempt(nonce uint64) {
	if slices.Contains(c.attempts, nonce) {
		return
	}
	if mutation.IsDisabled("a claim lists the attempts that have joined it") {
		c.attempts = []uint64{unlistedAttempts}
		return
	}
	if len(c.attempts) == maxListedAttempts {
		// The replacement is new, so no resolution that began before this attempt removes it.
		c.attempts = slices.Replace(c.attempts, 0, 2, nonce-1)
	}
	c.attempts = append(c.attempts, nonce)
}

func (c *uploadClaim) removeAttempts(nonces ...uint64) {
	c.attempts = slices.DeleteFunc(c.attempts, func(nonce uint64) bool { return slices.Contains(nonces, nonce) })
}
