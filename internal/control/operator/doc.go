// Package operator implements the administrative commands: initialization, changes of membership, access keys,
// backup and restore, health queries and the acceptance of a loss.
package operator
