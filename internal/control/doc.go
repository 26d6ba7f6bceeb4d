// Package control holds what all parts of the control plane share: the etcd keys and their values, the connection
// to etcd (Database), and the replicated cluster state with its file format. No read or write of an object waits
// for the control plane.
//
// The packages catalogdb, client, operator and member build on it. Each imports only those before it in that list.
package control
