// Package sim is a seeded, deterministic, single-threaded simulator of one partition. It runs the
// state machines of package protocol on simulated servers, proxies, clocks and links, injects
// faults, and checks the outcome against its own global knowledge.
//
// The simulated processes hold no consistency rule of their own. The checks, in contrast, use no
// rule and no constant of package protocol, so that a broken rule cannot also break its check.
//
// docs/development/simulator.md describes the model and the checks.
package sim
