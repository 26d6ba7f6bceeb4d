package recovery

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// unlistAbandoned omits a fragment that query proves abandoned from the server's inventories. It may be dropped if every
// write-back that has counted it ended before query began, because query would then show that marker.
func (r *Recovery) unlistAbandoned(fragment *protocol.Fragment, query *inventoryQuery) (mayDrop bool, _ error) {
	if mutation.IsDisabled("an abandoned fragment is unlisted for a deadline before its drop") {
		return true, nil
	}
	if r.host.GetPartition().Unlisted == nil {
		err := r.host.UpdatePartition(func(p *protocol.Partition) *protocol.Partition {
			view := *p
			view.Unlisted = new(protocol.UnlistedFragments)
			return &view
		})
		if err != nil {
			return false, err
		}
	}
	since := r.host.GetPartition().Unlisted.Add(fragment, r.host.Now, r.timing)
	return query.start-since >= r.timing.GetDeadlineWait(), nil
}

// applyDrops applies changes, and then frees the entries of the dropped fragments in Partition.Unlisted.
func (r *Recovery) applyDrops(p *protocol.Partition, changes []Change) error {
	if err := r.host.Apply(p.Assignment.Epoch, changes); err != nil {
		return err
	}
	for i := range changes {
		p.Unlisted.Remove(&changes[i].Mutation.Fragment)
	}
	return nil
}
