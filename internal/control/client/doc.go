// Package client maintains the copy of the cluster state in each proxy and storage server. The copy keeps working
// while the control plane is down.
//
// The exported fields of Client are for the tests in package member, which need a running etcd. Other code must not use them.
package client
