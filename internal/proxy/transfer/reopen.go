package transfer

import (
	"errors"

	"ecstore/internal/protocol"
)

// writeAcrossEpochs passes the range from start to end to consume. The servers of the first read may be drained and
// switched off during a long download, which then continues from the present holders.
func (d *Download) writeAcrossEpochs(consume func(data []byte, isLast bool) error, start, end int64) error {
	length := end - start
	var consumeErr error
	countBytes := func(data []byte, isLast bool) error {
		start, consumeErr = start+int64(len(data)), consume(data, isLast)
		return consumeErr
	}
	for current := d; ; current = current.successor {
		if current.successor != nil {
			continue
		}
		current.Fetcher.SetHeader(current.streams.buildHeader(length))
		err := (&rangeWriter{download: current, consume: countBytes, start: start, end: end}).writeRange()
		if consumeErr != nil || !errors.Is(err, protocol.ErrFewFragments) || !current.openSuccessor() {
			return err
		}
	}
}

// openSuccessor reports whether the partition has a later epoch, in which a read returns the same version.
func (d *Download) openSuccessor() bool {
	route := &d.streams.Route
	if d.Reopen == nil || d.streams.cluster.GetAssignment(route.Partition).Epoch <= route.Assignment.Epoch {
		return false
	}
	body := d.Reopen(route.Key)
	if next, isDownload := body.(*Download); isDownload && next.Fetcher.Version == d.Fetcher.Version {
		d.Fetcher.Close()
		d.successor, next.Cache, next.account = next, d.Cache, d.account
	} else if body != nil {
		body.Close()
	}
	return d.successor != nil
}
