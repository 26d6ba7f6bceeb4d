package sim

import (
	"bytes"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/read"
)

// This file has the parts of servers and proxies that handle digests and whole copies.

// encodeCopy returns the whole copy of version, in which home has the given bytes.
func encodeCopy(version protocol.VersionID, home protocol.Slot, homeData []byte) (data []byte) {
	for index := range protocol.Slot(dataFragmentCount) {
		data = append(data, encodeFragment(version, index)...)
	}
	copy(data[int(home)*len(homeData):], homeData)
	return data
}

func encodeUpload(upload *protocol.Upload) []byte {
	if upload.HasCopy {
		return encodeCopy(upload.Version, 0, nil)
	}
	return encodeFragment(upload.Version, upload.Index)
}

// admitCopy returns the bytes of the fragment in upload, whose copy the server may lack the space for.
func (s *server) admitCopy(upload *protocol.Upload) []byte {
	if upload.HasCopy && s.cluster.drawChance(s.cluster.config.copyRefusalRate) {
		upload.DiscardCopy()
	}
	if !upload.HasCopy {
		return upload.Data
	}
	if !bytes.Equal(upload.Data, encodeUpload(upload)) {
		s.cluster.fail(CheckBytes, "%v stores data=%x as the whole copy of v%d", s, upload.Data, getRequestID(upload.Version))
	}
	return protocol.ExtractFragment(upload.Data, upload.Index)
}

// getStoredBytes returns what a read of f yields.
func (s *server) getStoredBytes(f *protocol.Fragment) []byte {
	data := s.cluster.payloads[f.Location.Offset]
	if f.HasCopy {
		return encodeCopy(f.Version, f.Index, data)
	}
	return data
}

// reportDigest completes reply as a server that has only the digest of state in memory, if it can.
func (s *server) reportDigest(state *protocol.KeyState, request *protocol.Request, reply *protocol.Reply) bool {
	c := s.cluster
	if !c.config.usesFastReads || !request.MayUseDigest() || !state.IsSettled() || c.drawChance(c.config.cachedRecordRate) {
		return false
	}
	digest := protocol.Digest{Key: protocol.DigestKey{uint64(s.node), uint64(s.disk.boot)}}
	digest.Sum = digest.Key.ComputeDigest(request.Key, &state.State.ID)
	return digest.Report(request, state.Fragments[0].Index, reply)
}

// restoreCopy follows a successful read.
func (r *clientRequest) restoreCopy(read *read.Read) {
	c := r.cluster
	c.counters.addIf(read.HasReceivedCopy(), "read: received a whole copy")
	request := read.BuildCopyLand()
	if request == nil || !c.config.usesFastReads || r.received[request.Fragment.Version].Count() < dataFragmentCount {
		return
	}
	c.counters.add("read: restored a whole copy")
	if r.driver.countRequests() >= maxReadRequests {
		c.fail(CheckBudget, "%v restores a whole copy after request_count=%d", r, r.driver.countRequests())
	}
	request.Fragment.Data = encodeUpload(&request.Fragment)
	s := c.getServer(r.driver.getSourceNode(request.Fragment.Index))
	call := &call{driver: r.driver, server: s, slot: request.Fragment.Index, request: *request, isResolved: true}
	c.transmit(&message{from: r.driver.owner, to: &s.process, call: call, deliver: func() { s.handleRequest(call) }})
}
