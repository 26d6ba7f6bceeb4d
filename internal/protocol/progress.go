package protocol

// Progress is what a server reports to the control plane about one partition.
type Progress struct {
	Epoch          Epoch
	Joined, Copied bool
}
