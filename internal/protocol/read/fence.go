package read

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// mayLackFence reports whether only newer markers prove candidates[index] committed, and a committed candidate is over
// FenceMargin later. That one can have replaced every fence against it after the votes of the read. From the second reply
// timeout on, it counts only if the read has its bytes.
func (r *Read) mayLackFence(index int) bool {
	version := r.candidates[index].described.ID.Version
	if r.ignoresReplacedFences || r.candidates[index].isConfirmed || r.options.Known.ID.Version == version {
		return false
	}
	for i := index + 1; i < len(r.candidates); i++ {
		id := &r.candidates[i].described.ID
		isLater := version.Timestamp.Nanos()+uint64(protocol.FenceMargin) < id.GetLatestTime().Max(id.GetRenewalTime()).Nanos()
		if isLater && r.candidates[i].describers != 0 && r.IsCommitted(&protocol.StateID{Version: id.Version}) {
			isTimedOut := r.sources.timeoutCount > 1 && !mutation.IsDisabled("a read skips no version after its second reply timeout")
			return !version.IsZero() && r.MayBeFenced(version) && !(isTimedOut && r.lacksBytes(&r.candidates[i], &r.candidates[i].described))
		}
	}
	return false
}
