// Package catalogdb reads and changes the catalog of buckets and access keys in etcd. It keeps the catalog consistent
// with its log on the storage servers, and replays that log after a restore.
package catalogdb
