// Package client maintains the copy of the cluster state in each proxy and storage server. The copy keeps working
// while the control plane is down.
package client
