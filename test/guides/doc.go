// Package guides follows the pages on CDNs, migration and backup against a running cluster.
package guides
