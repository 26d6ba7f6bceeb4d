// Package health checks the answers of the operator commands against clusters of real processes.
package health
