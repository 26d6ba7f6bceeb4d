package change

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// ErrLostReservation fails a change that depends on the metadata while a slot without a vote may have the marker of a tag
// update whose reservations were lost in a restart of most of the partition.
const ErrLostReservation protocol.Refusal = "the servers of the key have crashed together since its tags were written, and not all 14 are up and have caught up"

// tagWatermarks summarizes Reply.TagWatermark in the replies of one step.
type tagWatermarks struct{ voterNanos, otherNanos uint64 }

func (f *tagWatermarks) recordReply(reply *protocol.Reply) {
	if reply.ReplicaState == protocol.ReplicaVoter {
		f.voterNanos = max(f.voterNanos, reply.TagWatermark)
	} else {
		f.otherNanos = max(f.otherNanos, reply.TagWatermark)
	}
}

// getNanos returns a bound on the reservations that the replies, which have voteCount votes, do not show. Every restarted server
// has a watermark until it has caught up, so those count only if the step relies on such servers.
func (f *tagWatermarks) getNanos(voteCount int) uint64 {
	hasVotes := voteCount >= protocol.VoteQuorum && !mutation.IsDisabled("5 voters outweigh the tag watermarks of restarted servers")
	if hasVotes || mutation.IsDisabled("the tag watermarks of restarted servers count without 5 voters") {
		return f.voterNanos
	}
	return max(f.voterNanos, f.otherNanos)
}

// mayHideReservation reports whether the promises allow for a lost reservation of tags that base lacks.
func (r *ballotRound) mayHideReservation(base *protocol.StateID) bool {
	nanos := r.tagWatermarks.getNanos(r.voters.Count())
	// A reservation in memory exceeds the timestamp of its version.
	return nanos > base.Metadata[protocol.RegisterTags].Nanos() && nanos > base.Version.Timestamp.Nanos()
}

// checkTagWatermark returns ErrLostReservation unless the promises show that no update with a lost reservation has a marker, or
// can still get one. That takes 14 voters that had run for a deadline when the prepare was sent.
func (r *ballotRound) checkTagWatermark(base *protocol.StateID) error {
	hasAllVoters := r.voters == protocol.AllSlots && r.Assignment.Joining == 0 && !r.hasRecentBoot
	if r.mayHideReservation(base) && !hasAllVoters && !mutation.IsDisabled("a condition on metadata passes a tag watermark only with 14 voters") {
		return ErrLostReservation
	}
	return nil
}
