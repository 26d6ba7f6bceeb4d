// Package member runs one member of the control plane: an embedded etcd server, with the controller that changes
// membership, the health monitor and the upgrade. No other package imports the etcd server.
//
// Its tests include all those of the control plane that need a running member.
package member
