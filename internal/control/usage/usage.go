// Package usage sums the storage servers' counters into the object count and the bytes of each bucket.
// Every slot counts its whole partition, so the sum takes each partition from one slot.
package usage

import (
	"cmp"
	"slices"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// Total is a number of objects and the sum of their sizes.
type Total struct{ Count, Bytes int64 }

// Add returns the sum.
func (t Total) Add(other Total) Total { return Total{t.Count + other.Count, t.Bytes + other.Bytes} }

// Bucket is one line of `ecstore bucket list`.
type Bucket struct {
	Name    string    `json:"name"`
	Created time.Time `json:"created"`
	Objects int64     `json:"objects"`
	Bytes   int64     `json:"bytes"`
	// Uploads counts the unfinished multipart uploads, and UploadBytes the size of their parts.
	Uploads     int64 `json:"uploads"`
	UploadBytes int64 `json:"upload_bytes"`
	// Versions counts the noncurrent versions without the delete markers, and VersionBytes their size.
	Versions     int64         `json:"versions"`
	VersionBytes int64         `json:"version_bytes"`
	Quota        catalog.Quota `json:"quota,omitzero"`
}

// GetTotal returns what counts toward the quota.
func (b *Bucket) GetTotal() Total {
	return Total{b.Objects + b.Uploads + b.Versions, b.Bytes + b.UploadBytes + b.VersionBytes}
}

// Report is the usage of a cluster.
type Report struct {
	Buckets []Bucket `json:"buckets"`
	// UncountedPartitions had no voter that answered. Unless it is 0, Buckets lacks their objects.
	UncountedPartitions int `json:"uncounted_partitions"`
}

// Exchange sends the requests at once, and returns the replies that arrive in time.
type Exchange func(requests map[protocol.NodeID]*Request) map[protocol.NodeID]*Reply

// maxRounds tolerates the servers of a partition that fail between the two kinds of request.
const maxRounds = protocol.MaxUnavailableSlots + 1

// voter is a server with its total for one partition.
type voter struct {
	node  protocol.NodeID
	total Total
	// digest distinguishes equal totals that are divided differently among the buckets.
	digest uint64
}

// Collect returns the usage of buckets. It asks every holder for the total of each of its slots, and then
// one voter per partition for the totals by bucket. No reply grows with both partitions and buckets.
func Collect(m *placement.Map, buckets []*catalog.Bucket, exchange Exchange) *Report {
	uncounted, prefixes := listVoters(m, exchange), map[string]Total{}
	failed := map[protocol.NodeID]bool{}
	for round := 0; round < maxRounds && len(uncounted) > 0; round++ {
		requests := map[protocol.NodeID]*Request{}
		for partition, voters := range uncounted {
			voters = slices.DeleteFunc(voters, func(v voter) bool { return failed[v.node] })
			uncounted[partition] = voters
			if len(voters) > 0 {
				node := chooseVoter(partition, voters)
				requests[node] = cmp.Or(requests[node], new(Request))
				requests[node].Partitions = append(requests[node].Partitions, partition)
			}
		}
		replies := exchange(requests)
		for node, request := range requests {
			reply := replies[node]
			failed[node] = reply == nil || reply.PartitionCount != len(request.Partitions)
			if failed[node] {
				continue
			}
			for prefix, total := range reply.Prefixes {
				prefixes[prefix] = prefixes[prefix].Add(total)
			}
			for _, partition := range request.Partitions {
				delete(uncounted, partition)
			}
		}
	}
	report := &Report{Buckets: make([]Bucket, len(buckets)), UncountedPartitions: len(uncounted)}
	for index, bucket := range buckets {
		prefix := bucket.FormatKey("")
		// The entry of a promoted version is no noncurrent version. The deletion of such a version removes the entry before the head.
		entries, promoted := prefixes[object.EntryNamespace+prefix], prefixes[object.PromotedNamespace+prefix]
		report.Buckets[index] = Bucket{
			Name: bucket.Name, Created: bucket.Created, Quota: bucket.Quota, Objects: prefixes[prefix].Count, Bytes: prefixes[prefix].Bytes,
			Uploads: prefixes[object.UploadNamespace+prefix].Count, UploadBytes: prefixes[object.PartNamespace+prefix].Bytes,
			Versions: max(entries.Count-promoted.Count, 0), VersionBytes: max(entries.Bytes-promoted.Bytes, 0),
		}
	}
	return report
}

// listVoters returns an entry for every partition. It ignores a server whose slot the map gives to another.
func listVoters(m *placement.Map, exchange Exchange) map[protocol.PartitionID][]voter {
	requests, voters := map[protocol.NodeID]*Request{}, make(map[protocol.PartitionID][]voter, len(m.Partitions))
	for node, slotCount := range m.CountSlots() {
		if slotCount > 0 {
			requests[protocol.NodeID(node)] = new(Request)
		}
	}
	for partition := range m.Partitions {
		voters[protocol.PartitionID(partition)] = nil
	}
	for node, reply := range exchange(requests) {
		for index, slot := range reply.Slots {
			if int(slot.Partition) >= len(m.Partitions) {
				continue
			}
			if _, isHolder := m.Partitions[slot.Partition].FindSlot(node); isHolder {
				next := voter{node: node, total: slot.Total}
				if len(reply.Digests) > 0 {
					next.digest = reply.Digests[index]
				}
				voters[slot.Partition] = append(voters[slot.Partition], next)
			}
		}
	}
	return voters
}

// chooseVoter returns a voter with the median total, because a minority may have missed changes without
// knowing it. The choice among equal totals depends on the partition, which spreads the requests.
func chooseVoter(partition protocol.PartitionID, voters []voter) protocol.NodeID {
	compareTotals := func(a, b voter) int {
		return cmp.Or(cmp.Compare(a.total.Count, b.total.Count), cmp.Compare(a.total.Bytes, b.total.Bytes), cmp.Compare(a.digest, b.digest))
	}
	slices.SortFunc(voters, func(a, b voter) int { return cmp.Or(compareTotals(a, b), cmp.Compare(a.node, b.node)) })
	first, end := len(voters)/2, len(voters)/2+1
	for first > 0 && compareTotals(voters[first-1], voters[first]) == 0 {
		first--
	}
	for end < len(voters) && compareTotals(voters[end], voters[first]) == 0 {
		end++
	}
	return voters[first+int(partition)%(end-first)].node
}
