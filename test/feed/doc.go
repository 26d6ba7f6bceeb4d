// Package feed tests the change feed and its delivery on real processes. Its checker compares the events that consumers
// get with the changes that clients have made.
package feed
