package recovery

import (
	"errors"

	"ecstore/internal/protocol"
)

// AcceptLoss makes a holder count as a server that kept its disk wherever it counts as empty: in the
// partition, and on single keys. That gives up the writes that only lost disks knew of, so only an
// operator orders it. It does nothing in another epoch.
func AcceptLoss(host Host, epoch protocol.Epoch) error {
	isCurrent := false
	err := host.UpdatePartition(func(p *protocol.Partition) *protocol.Partition {
		isCurrent = p != nil && p.IsHolder && p.CheckEpoch(epoch) == nil
		if isCurrent && p.ReplicaState == protocol.ReplicaEmpty {
			return p.BecomeNonEmptyReplica()
		}
		// The marker watermark does not cover the keys on which the server has counted as empty.
		if isCurrent && !p.MarkerWatermark.IsZero() {
			lowered := *p
			lowered.MarkerWatermark = protocol.DataTimestamp{}
			return &lowered
		}
		return p
	})
	for after, more := uint64(0), isCurrent; more && err == nil; {
		var records []protocol.Record
		records, more, err = host.ListBacklog(after, repairPageSize)
		var changes []Change
		for i := range records {
			after = records[i].Sequence
			if records[i].Abstention == protocol.ReplicaEmpty {
				changes = append(changes, newAbstention(records[i].Key, protocol.ReplicaStale))
			}
		}
		err = errors.Join(err, host.Apply(epoch, changes))
	}
	return err
}
